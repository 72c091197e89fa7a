# P623: A repeated prompt recomputed up to 255 cached tokens

**Found by** an independent test, with `scheduling/repeated_prompt_recomputed`: 224 of 480 tokens, and now 16.

**Cause.** The key of the block in which a prompt ends covers the answer's first tokens too, so the same prompt cannot derive it. Only the chats of the last 90 s were searched for a similar block.

**Fix.** The box keeps the tokens of that block for its last 64 prompts, in at most 64 KB, and searches them too.

**Rejected by reasoning.** A second block that ends with the prompt would write 0.7 MB more for a typical prompt of the default model.

**Limit.** Those tokens are private text, and stay in memory. After a restart or 64 other prompts, a repeated prompt computes its last block again.

**Test.** `repeated_prompt_computes_at_most_one_slice`.
