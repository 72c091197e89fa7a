# P623: A repeated prompt recomputes up to 255 cached tokens, not at most 15

**Open.** An independent test found it, and `tests/reproductions/scheduling/repeated_prompt_recomputed.py` shows it. Line numbers are those of the tested commit.

- **Kind:** other promise. Plain use with the default model, no fault. The answer is right.
- **Promise:** AN12. docs/real-model.md: kvmesh's backend reuses "Prompts and answers, in slices of 16 tokens. It recomputes at most 15".
- **Steps:** Send a prompt of 480 tokens, then any other prompt, then the first again, as a client's "regenerate" or a retry does. A chat needs a pause of 90 s, and a raw completion none.
- **Expected:** At most 16 computed tokens, as in the control, which omits the other prompt. The state of all 480 tokens is on flash.
- **Got:** 224 computed tokens for both, which is 5 s at a box's 43 tokens/s. A repeated raw prompt of under 256 tokens reuses nothing.
- **Runs:** 3 of 3. The control passed 2 of 2.
- **Cause:** The last partial block ends after the answer (crates/kvmesh-node/src/prompt/answer.rs:307), and its key covers the answer's tokens, so `find_cached_block` (cache/mod.rs:185) cannot derive it from the prompt.
  `find_similar_block` would find it, but `list_candidates` (household/likelihood.rs:22) offers only system prefixes and the chats of the last 90 s.
- **Elsewhere (read, not run):** The turn after a tool call, for which `record_conversation` prepares nothing, and an edited last message.
- **Remedy:** Also cache the partial block at the prompt's end, or state the limit of 255 tokens.
