# An independent audit

The node and the lab's checker were written from one design, so they could share a blind spot. A second
checker, `bench/audit_promises.py`, uses only HTTP, signals and files, and reimplements the stand-in.

## Bugs found before 0.1.0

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

## Bugs found in 0.1.0

Again, reading found most of them. Each was reproduced before it was fixed.

| Bug | Reproduction | Fix |
| --- | --- | --- |
| Every member could poll a box's free flash, to the byte | It fell by 103 and 337 pages after private system messages of 100 and 333 words: the time and token count of each prompt | Only the operator gets the figure |
| A private prompt resumed from a background job, whose text any member can choose | 0.26 s instead of 21.4 s after a correct guess of 900 tokens. The mirror image of the fifth bug above | Each reuses only the other's shared tokens |
| Finite wrong state left NaN in the engine, and later unmarked prompts failed | F16 weights, and 125 imported tokens of the value 65,504 | Erase the engine's memory after unaudited state |
| Repeating an unconfirmed `rollback`, as its error advised, confirmed the bad text again | One of three boxes cannot save | See the operator's guide |
| The only join box, without its records, confirmed a change on 1 of 6 boxes | Found by the audit's wipes, and at the same time by the fuzzer. The box was still alone after 130 s | The box and the operator's computer remember members |

The run on the frozen commit (`760541c`) found one more, in seeds 1 and 5 of 6. An edit and the text that it replaces are
separate records. A rollback through a box that had the first but not yet the second took the entry before it, and confirmed
the bad text again. The stored history showed this for seed 1; seed 5 has the same pattern, but its history was overwritten. The
operator's computer now remembers which version it last replaced. In the final runs that refused 9 attempts for 57 rollbacks, so the race
was common, and earlier runs had passed only because the next edit hid the wrong text. The audit now checks each edit at once.
It does not cover another computer's edit: that needs a field in the template record, which 0.1.0 could not read.
The other checks passed on that commit, with 2,344 answers of the stand-in and 334 of the real model, 159 of them with fetched state.
Three more stand-in runs on `9d6537b`, after late changes to the commands, passed with 1,108 answers.

The overflow took two attempts. With 96 imported tokens the attention weights, rounded to f16, add up to less
than 1; with 125 they exceed it. Q8_0 weights keep activations in f32, so the default model cannot overflow this way.
Rejecting large values at import was the other option, but smaller ones could still overflow a later layer.
Erasing at every `truncate(0)` would write the whole cache (94 MB) on the path of ordinary prompts.

One finding remains. A member that restarts on an old or empty disk treats a revoked box as a member until its
first sync. In one run the revoked box thus received a template that was published 3 s after its revocation. A box
cannot know that its disk is old, and after a power cut some box must answer first. The audit therefore stops its
random wipes at the revocation, and does not judge the revoked box while the mesh recovers from a kill with wipes.

## Assumptions, checked against the source

| Assumption | Source | Holds |
| --- | --- | --- |
| Cell index equals position, which fixes the order of attention's sums | llama.cpp `find_slot`, `seq_rm`: the search starts at the lowest freed cell, and used cells are always a prefix | Yes |
| An aborted batch leaves no cell | `llama_context::decode` removes its positions | Yes |
| Unused cells have no effect | Plain attention multiplies them by 0, and `llama_memory_clear` keeps their data unless asked | Only if finite; see above |
| A forged handshake response does not spoil the real one | snow 0.10.3 `read_message` restores the hash, the key and the nonce after a failure | Yes |
| The caller must prevent replays and nonce reuse | `StatelessTransportState` checks neither. Sequence numbers are per peer, and a resend repeats the same plaintext | Yes |
| Dropping a QUIC send stream finishes it, so a cancelled upload must reset it first | quinn 0.11.12 `SendStream::drop`; `StreamWriter::drop` resets | Yes |
| No 0-RTT data, which could be replayed | quinn enables it only in the TLS configurations that it builds; ours has no tickets either | Yes |
| A save is write, fsync, rename, directory fsync, and a failed fsync is not retried | The system calls of a real process, with injected `EIO` and `ENOSPC` (`bench/audit_disk.py`) | Yes |
| Clients take a stream that ends cleanly for a success | `openai` 3.80.0 `_stream_events` and `ollama` 0.6.5 `_request` require no final event. A killed box never ends the chunked body | Yes |

Eight prompts of up to 120 KB of one repeated character did not crash or stall llama.cpp's tokenizer. Sampled answers to
prompts of 2,120 and 3,920 tokens, beyond the probe's range, were equal when computed, half fetched and restored.

## Relaxed checks, reviewed

The lab's checker allows 60 s for catalogs after a power cut of the whole building. That is the stated requirement.
It applies only if every node was off, and only to blocks from before the cut; it counts from the first node's start;
and its test fails at 61 s. Accepted.

Six more were accepted. The bound on a fetch's delay also allows for removing damaged blocks from slow flash, which a prompt without a
fetch waits for too. The package test has a longer text, because a 99-token fetch may rightly be declined. An advertiser's
bound follows its raised limit. The only node with its model needs no neighbor, since it can share nothing. The soak checks
the growth of state files from 24 days instead of 6, on condition that such a run is made. The benchmark of
advertisements requires 98 % of them after 50 s and all within an hour, which follows from gossip and touches no promise.

## Can the checker fail?

A build that ignored slice digests and shared 16 tokens too many gave 13 wrong answers in 349, and 10 bad
block files in 285. The first planted privacy violation went undetected, so the audit now relabels every
private block instead of one.

A later build had seven bugs at once, and one run of 150 s reported each:

| Bug in the build | Check | Violations in trials |
| --- | --- | --- |
| Slice digests ignored | `identical` | 7 in 281 |
| Private blocks enter the summary | `summary_bits` | 1,032 in 1,606 |
| Deltas wait 45 s | `catalog_delay` | 262 in 2,916 |
| No `[DONE]` | `framing` | 111 in 458 |
| Revocations ignored | `revocation_delay`, `revoked_records` | 11 in 11, 2 in 2 |
| A template is advertised after one use | `two_users` | 4 in 302 |
| A change is confirmed without waiting for peers | `three_copies` | 1 in 36 |

The last check is weak: on lossless links the copies usually arrive before the command has exited. The fuzzer
checks the disks at the instant of the confirmation.

The first settings (600 tokens/s on 20 Mbps) fetched for only 6 % of the answers. 250 tokens/s on 50 Mbps
and fewer distinct texts raised that to 20 %.

With a real model, 14 fixed conversations gave 1 answer with fetched state in 167, because every node soon had them
all. 48 gave 4 in 59, because no node had them. A new conversation every 5 s gave 11 in 136: nodes
computed it at the same time. Repeating only marked conversations that another node has finished gave 50 in 103.
The engine is slowed to 43 tokens/s.

## Two nodes that exited

In two runs, a paused node exited in the second in which the shell that had started the audit in the background
ended. The cause is SIGHUP from the kernel. When the shell exits, the audit's process group becomes orphaned, and this
kernel (Linux 7.3) sends SIGHUP to its stopped members and SIGCONT to all. POSIX sends SIGHUP to all members, which is
why the survival of the audit and the other nodes had seemed to rule it out.

With one running and one stopped child that log `sigtimedwait`, only the stopped one received SIGHUP, with
`si_code` `SI_KERNEL`, and a stopped `kvmesh serve` beside it ended by signal 1: 3 times of 3. Under `nohup` it survived.
The audit now starts each node in a session of its own. The product needed no change.
