# P622: After a signer's revocation, a restarted answer cannot be interrupted

**Open.** An independent test found it, and `tests/reproductions/scheduling/regeneration_uninterruptible.py` shows it. Line numbers are those of the tested commit.

- **Kind:** other promise. The answer stays right.
- **Promise:** AN8, "A short prompt interrupts an answer", together with AN4's restart of a running prompt.
- **Steps:** A box fetches a published template, and streams an answer. After 800 tokens, the operator revokes the template's origin. Send "Turn on the light." every second.
- **Expected:** Each short prompt interrupts within a batch, as in the control without the revocation (at most 0.4 s).
- **Got:** The waits were 0.4, 0.0, 0.1, 1.2, 3.3 and 7.5 s. The last exceeds the 5.7 s that the 800 tokens had taken, which are 80 s at a box's 10 tokens/s.
- **Runs:** 2 of 2, and once in an earlier form with two answers (7.4 s). The control passed 2 of 2.
- **Cause:** `regenerate_sent_tokens` (crates/kvmesh-node/src/prompt/answer.rs:415, called at 253) generates all sent tokens again, one by one, and never calls `find_preemptor`.
- **Elsewhere:** The earlier waits come from the restarted prefill. `get_resume_position` (scheduling/jobs.rs) ignores a prefill's progress once the job has generated a token, so each run counts as discarded and doubles the quantum.
- **Remedy:** Check for a preemptor in that loop, and count the restarted prefill's and the regeneration's progress. The sent tokens could also be verified in batches, as drafts are.

The script slows the box's prefill with `lab.throttle_tokens_per_s`, so that it fetches the template.
