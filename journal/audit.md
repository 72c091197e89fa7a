# An independent audit

The node and the lab's checker were written from one design, so they could share a blind spot. A second
checker, `bench/audit_promises.py`, uses only HTTP, signals and files, and reimplements the stand-in.

## What found bugs

Random faults with honest nodes found no bug. Reading the node with a dishonest member in mind found five,
and each has a test in `crates/kvmesh-node/tests/node/trust.rs` that failed before its fix.

| Bug | Fix |
| --- | --- |
| Signed state that the engine refused failed the prompt | Recompute from position 0, and audit the producer |
| An answer without tokens skipped the audit | Queue it after the answer |
| So did a failed answer | Queue it after the error |
| One member's false trending templates used up the budget of audits | A lower limit for trending jobs |
| A background job resumed from the last private prompt: 0 s instead of 21 s for a correct guess | Keep only the shared prefix |

A 1 MB prompt blocked the node's thread for up to 4 s in the tokenizer and took 150 MB. It is now refused by size.

## Can the checker fail?

A build that ignored slice digests and shared 16 tokens too many gave 13 wrong answers in 349, and 10 bad
block files in 285. The first planted privacy violation went undetected, so the audit now relabels every
private block instead of one.

The first settings (600 tokens/s on 20 Mbps) fetched for only 6 % of the answers. 250 tokens/s on 50 Mbps
and fewer distinct texts raised that to 20 %.

## Two nodes that exited

In two runs with seed 2, a restarted node exited without a panic, an OOM kill or a segfault. Both exits fell
into a pause by SIGSTOP, and into the second in which the shell that had started the audit in the background
ended. The second node was stopped at the time of its exit, so the signal came from outside; the sender was
not identified. `kvmesh serve` now logs SIGTERM and SIGINT, and the audit prints exit statuses.
A likely cause, not confirmed: when a process group with a stopped member loses its parent, the kernel
sends it SIGHUP.
