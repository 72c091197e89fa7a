# P620: One suspended answer makes a long prefill uninterruptible

**Open.** An independent test found it, and `tests/reproductions/scheduling/full_snapshot_blocks_preemption.py` shows it. Line numbers are those of the tested commit.

- **Kind:** other promise. Plain use, no fault.
- **Promise:** AN8, "A short prompt interrupts an answer or a much longer prefill" (docs/architecture.md). The only stated limit is six interrupted prompts, and what does not fit their buffer is computed again.
- **Steps:** With the default model, an unstreamed request is generating, such as a chat client's title task. A streamed prompt of 6,000 tokens interrupts it. During that prefill, send "Turn on the light."
  The first request needs as many tokens as the snapshot buffer: 6,300 with the default context of 12,288, and **only 400 on a box with 512 MB** (`--small`).
- **Expected:** The short prompt interrupts the prefill.
- **Got:** It waits for the whole prefill: 6.7 to 7.2 s for 5,000 tokens here, which is two minutes at a box's 43 tokens/s. The control, whose first request is shorter, waits 0.1 s.
- **Runs:** 3 of 3 with the default buffer, and 2 of 2 with 512 MB. The controls passed 3 of 3.
- **Cause:** `suspend` (crates/kvmesh-node/src/scheduling/sequence.rs:185, 214) lets one snapshot take all free tokens if its prefix is not on flash, which a new user message and its answer are not.
  `find_preemptor` (scheduling/work_queue.rs:222) then returns `None` for every running prefill, because fewer than 16 snapshot tokens are free. P22's fix covered only a running answer.
- **Elsewhere:** A suspended prefill fills the buffer in the same way, so any other long prefill that is selected before it resumes cannot be interrupted (read, not run).
- **Remedy:** Reserve `count_min_snapshot_tokens` for each further suspension, or shrink an older snapshot. The memory tier and flash already keep a prefill's omitted blocks.
