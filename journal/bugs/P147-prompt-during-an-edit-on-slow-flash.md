# P147: A prompt was late while its box received an edit on very slow flash

**Found by** seed 328 of `kvmesh-lab fuzz --estate`, and by seed 40636 without zones. Each box had just restarted, and each of its flash operations took 0.19 s. Beyond its own reads, a prompt waited 0.5 to 1.3 s. The limit is 0.5 s.

**Cause.** In seed 40636, the prompt's first read took five operations' time, although the disk's two queues admit one each. The log read texts with a prompt's priority, which bypasses those queues,
also to save loaded entries again, to decode a download and to serve another zone. I did not log which of them ran.

**Fix.** Those reads use the queue of uploads. The wait is now 0.4 s: one operation of each queue. Seed 328 had stopped failing with other changes of timing, so only seed 40636 shows the fix.

**Tests.** `log-reads-texts-during-a-prompt` and `gateway-reads-texts-during-a-prompt` in `crates/kvmesh-lab/tests/regressions/`.
