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
That did not cover another computer's edit, which wrongly seemed to need a new field in the template record.
The other checks passed on that commit, with 2,344 answers of the stand-in and 334 of the real model, 159 of them with fetched state.
Three more stand-in runs on `9d6537b`, after late changes to the commands, passed with 1,108 answers.

The overflow took two attempts. With 96 imported tokens the attention weights, rounded to f16, add up to less
than 1; with 125 they exceed it. Q8_0 weights keep activations in f32, so the default model cannot overflow this way.
Rejecting large values at import was the other option, but smaller ones could still overflow a later layer.
Erasing at every `truncate(0)` would write the whole cache (94 MB) on the path of ordinary prompts.

One finding remained in 0.2.0. A member that restarts on an old or empty disk treats a revoked box as a member until its
first sync. In one run the revoked box thus received a template that was published 3 s after its revocation. A box
cannot know that its disk is old, and after a power cut some box must answer first. The audit therefore stopped its
random wipes at the revocation. That was given up too early: a box can wait for any other box.

## Bugs found in 0.2.0

The audit had run on the lab's lossless links, stopped its wipes at the revocation, and had one operator computer. It now enrols
its own mesh and carries the packets through its own relay, with 2 % loss, duplication, reordering, corruption and partitions.
Outages are skewed to a few nodes: with uniform ones, almost every 30 s deadline had fallen into the quiet end of the run.

| Bug | Reproduction | Fix |
| --- | --- | --- |
| A confirmed text could vanish from every box | An edit's template record spread, its box was wiped before the record with the replaced text did, and the repeated command confirmed the edit without it. 246 rollbacks then failed | [The replaced text is confirmed first](template-history.md) |
| A rollback after another computer's edit confirmed the bad text again | The first three runs with two computers | [An index of the history](template-history.md) |
| A box with an old or empty disk served a revoked one | Its summary arrived in 4 of 44 pairs. The checks of records and state had missed it in the same runs | [A witness before serving](revocation.md) |
| A `publish --stage` whose records were lost could never be repeated | Reading | The journal of unconfirmed edits covers it |
| A required tool with `$defs` was a 400 | Reading, then one request. pydantic emits them for every enum | References are rewritten |
| A directory that existed counted as durable | Reading. ext4's journal hides it | One fsync of its parent per process |
| Two boxes with free slots stopped being neighbors for good | One was wiped during a one-way partition from the other | [A small mesh links every pair](neighbor-discovery.md) |

Four failures changed the audit instead of the product:

- A wiped box that is revoked, or cut off, answers 404 to a template's name. It cannot know the name, so exactly that is accepted.
- A revoked box that was paused read three older summaries from its socket just after the last member had the revocation. The
  check now starts 1 s after the box runs again.
- A box that started on an old disk inside a partition sent its summary to the revoked box after 10 s. That is the stated limit
  of [the fix](revocation.md), so exactly that is accepted. Records and state have no such exception.
- One wrong rollback made every later comparison fail. It now counts once.

The nine final runs passed on `fe0fb04`, and again on `6f2fe62`. The longest catalog delay was 9.6 s on the first, and 23 s in one
run on the second, where another run took 24 s to converge after a kill of the whole mesh. Neither was diagnosed: their records had
been deleted, and four repetitions of the latter's seed took at most 6.3 s. Single runs with 5, 6 and 24 nodes passed on `fe0fb04`.
Four shorter runs passed on `bfe9550`. Its timeout for a slice equals the stall timeout on an engine above 160 tokens/s, so a holder that
dies there between slices is given up without a `FetchAbandoned` event or a count in the metrics. The prompt loses no time.

### What is in the packets

Three ways to see the plaintext were considered. Decrypting a capture needs each session's ephemeral keys. The fuzzer's decode
hook needs another build, and misses whatever is not decoded. So the audit searches the receivers' memory instead: half of the
conversations have a unique secret, which must appear in no other node.

The first version read each process's memory before killing it, and passed. It also passed on a build that sent every tenth user
message to a neighbor, because the buffer was reused within milliseconds. A preloaded library now searches each buffer
as it is freed, and reported that build in 10 of 82 processes within 100 s. It would miss text that is compressed, or sent as tokens,
until the receiver expands it. The capture itself shows only that text and state are encrypted, and that every packet has one member as its
destination. One node runs under strace, because a relay cannot see a packet that bypasses it.

## Bugs found before 0.4.0

| Bug | Reproduction | Fix |
| --- | --- | --- |
| A resumed process discarded none of its stale packets, though a simulated one did | `bench/audit_pause.py`: 8 of 8 pauses of 20 s. After SIGCONT, `epoll_wait` returns `EINTR`, so the timer fires while tokio still takes the socket for empty | A sleep before the discarding (`e569800`) |

The audit had missed that code, because its pauses last at most 4 s. Even with the bug, catalogs were current within 6.5 s, templates
within 4.2 s, and 513 answers were right. Two runs of the whole audit with 18 pauses of 9 to 25 s passed on a trial build of the fix.

The first nine runs, on `e569800`, had one violation: in the upgrade run, the revoked box recorded a summary 5.6 s after every member had
the revocation. The capture shows that it had arrived in the first packets after a partition healed, when its sender still lacked the
revocation. The revoked box had just restarted and found no witness, so it read its queue 10.0 s after its start. The audit now accepts
exactly that instant, for a process that started before the revocation had spread. The longest convergence in those runs, 30 s, was that of
a node that was stopped, paused or wiped again and again.

All runs then passed on `13734e8`, without that exception, as did the disk audit, the pause audit and the mixed mesh with 0.3.0.
In seed 6, a box on an old disk took 21.5 s to catch up after a kill of the whole mesh, although it exchanged summaries from 0.5 s on.
It answered a request from 2.5 s after its start with the previous text of the template. `current_text` skipped that answer, because a
partition had ended 3 s before the kill.

That delay is common, and as old as 0.3.0. In a loop that edits the template, kills 12 loaded boxes, and restarts two on old disks and two on
empty ones, 10 of 64 old disks took over 10 s (at most 32.5 s), and with 0.3.0, 13 of 86 (at most 26.0 s). Empty disks took at most 7.3 s.
Six meshes of each release ran at once. The cause is not known.

Reading found two limits, which were not reproduced:

- While any comparison of revocations downloads, a survey that has asked its neighbors sends one request per round. A dishonest peer
  can prolong a download, and unlike the witness rule, this one has no timeout.
- An upload's reads wait while a prompt reads cached blocks, also private ones. A member that downloads can thus see that a box is
  used, and roughly how long the cached prefix is.

## The audit of 0.5.0

A model that wrote none of the product ran it, on real processes on a shared 32 vCPU VM at load averages of 8 to 75.

| Promise | Checks |
| --- | --- |
| Identical answers, also with the state codec; damaged state is never used | `identical`, `partial_answer` |
| Every prompt is answered, and computing resumes within 2 s | `answered`, `fallback` |
| At most 3 contacts, and no broadcast | `peer_limit`, `unicast`, `socket_calls` |
| Saved means durable, and catalogs follow within 30 s, also for copies saved in groups | `durability`, `save_order`, `catalog_delay` |
| Private text, state, keys and summary bits stay on their box | `private_*`, `fetch_scope`, `summary_bits`, `encrypted_*`, `file_mode` |
| Confirmed changes survive, and a revoked box gets nothing | `three_copies`, `change*`, `*_text`, `revo*` |
| Limits of memory and flash; complete responses | `memory`, `cache_budget`, `framing`, `token_counts` |

The other new promises have scenarios in `bench/audit_features.py`. Their planted violations are real events, and all were detected.

| Scenario | Promise and faults | Planted violation | On 0.4.0 |
| --- | --- | --- | --- |
| `forgery` | No single box changes an answer: the only holder forges its state after or before it signs. `audit_promises.py --dishonest` does so under random faults | No box requires signatures | |
| `verifiers` | Two of five verifiers are dead or cut off, and the others still hold or fetch every text | The origin is cut off | |
| `unshare` | Neither text nor state leaves afterwards, despite a kill or a running prompt | No `unshare` | State left in 4 of 4 |
| `encryption` | No file has private text or state, and `reset` overwrites the key | A decrypted file; no `reset` | |
| `merge` | Edits on alternating halves all survive, from one or two computers, with two copies wiped | All three copies wiped | Edits lost in 4 of 4 |
| `catch-up` | The first answer after a kill, a pause, or an old or empty disk has the current text | A partition | Wrong or 404 in 8 of 38 |
| `naming` | A name and its withdrawal survive their author's disk | Each is checked at the wrong time | |
| `preemption` | Interrupted prompts have identical output | An edited answer, only in the record | |

### First pass

It ran on `d382414` and `4e431ca`: eight runs with random faults, of which two had the real model, one upgraded from 0.4.0 and two had a
forging member, and the disk audit, the pause audit and every scenario. None of the random runs' 3,015 answers was wrong, and catalogs took at most 10.1 s.

**One wrong answer was reproduced,** by hand, after a review had predicted it. In a mesh of 0.4.0, the publishing box forged its state, and two boxes fetched
151 and 183 tokens of it. Right after their upgrade, each answered wrongly twice, and rightly 30 s later. A partly fetched block has its box's own
signature, so only the idle recomputation finds it.

**Busy boxes fetch far less.** With the real model and seed 2, 57 of 130 answers had fetched state on 0.4.0, and 10 of 108 now; with 6 nodes, 1 of 50.
These are single runs. The likely cause is that a verifier needs idle time, which this load hardly leaves. The audit thus also checks fewer fetches than before.

Five results changed the audit instead of the product. [A second reviewer](#second-review-of-050) later found the third too weak.

| Result | Change |
| --- | --- |
| `private_state` reported a private block with 2 unknown tokens | They start the next turn. A private block may now hold those, and its box's system messages on an edited template |
| It reported the forging member's own files | That member's files and answers are exempt |
| One of 8 texts was in no verifier's files after 180 s | The verifier held it in memory, for a later save. The check now asks each box for each text, after 90 s |
| The first forged files were invalid, so the run passed for no reason | A run fails unless the forging member itself answers wrongly |
| In the first `forgery` scenario, no box asked the forging member | It is now the only holder. It then uploaded 1.2 MB, of which no token was used |

### Final pass

Everything was repeated on `620ec91`, once, with seeds 11 to 14. **The wrong answer after an upgrade reproduced unchanged, and stays open.**
The [threat model](../docs/threat-model.md) states it. Nothing else was violated, and every planted violation was detected.

| Run | Trials |
| --- | --- |
| Random faults: plain, with a forging member, and upgrading from 0.4.0 (12 nodes, 180 s) | 1,486 answers; 770 faults of processes and disks; 7,992 catalog deadlines, at most 6.8 s |
| The same with the real model (8 nodes, 200 s) | 87 answers, only 2 with fetched state; 83 faults; 1,247 deadlines, at most 10.1 s; peak RSS 344 MB |
| Real model without faults, by hand: 12 marked texts, 60 s of idle time, then each on 5 other boxes | 19 of the 60 answers fetched, and 41 had a local copy |
| Disk audit; pause audit | 886 saves, 198 failed calls and 320 answers; 254 answers |
| `forgery`, `verifiers`, `unshare`, `encryption`, `merge`, `catch-up`, `naming` | 10, 24, 8, 6, 4, 41 and 10 |
| `preemption`: stand-in; real model | 88 answers and 96 suspensions; 93 and 90 |
| `test-mixed-mesh.sh` with 0.4.0 | Passed |

Not covered:

- More than 12 boxes, and so distant holders and record batches. In the 6-box scenarios, every box qualifies as a verifier.
- A dishonest member with changed code, or two that collude. The forging member changes only its files.
- The codec's answer quality, other models and ARM. Its reference is the same program without a cache.
- Sampling, tools and JSON output across a preemption; the 0.2 s yield; the daily budgets; timing channels.
- Copies saved in groups have no check of their own. `unshare` was tested only on an isolated box, for a text that nobody else had.

## The audit after 0.5.0

Another model that wrote none of the product ran it, on real processes on a shared 32 vCPU VM at load averages of 40 to 100.
The promises and checks [above](#the-audit-of-050) still apply. The manual's other promises have these checks:

| Promise | Check | Planted violation |
| --- | --- | --- |
| The six promises, where boxes are not all neighbors | `audit_promises.py --nodes 36 --neighbor-count 12`. A catalog's deadline counts while both boxes list each other, and `mutual_neighbors` requires enough such pairs | A box without neighbors |
| Boxes can be upgraded one at a time | `--old-binary` with 0.4.0 and 0.5.0: a third of the boxes run each release, and each kill of the mesh upgrades the oldest | Those of every run |
| State forged under 0.4.0 changes no answer after an upgrade | `upgrade`: directly, through 0.5.0, and with old records in a partition | The old releases' own wrong answers |
| Signatures count only after the invitation's closure | `open-invitation` | The closure |
| No new prompt uses state of a revoked signer, from flash, the decoded tier or the engine | `collusion`: five boxes sign wrong state, and the sixth uses it until the origin is revoked | The answers before the revocation |
| Unmarked text causes no traffic, although it now uses held blocks | `pasted`: no lookup, summary or packet in the 8 s after the prompt | Marked prompts |
| A copy in memory is advertised only after its save | `copies`: 14 boxes under kills. `summary_bits` now rejects a bit before its block's save, in every run | A summary with all bits set |
| A copy that is served from memory gives right answers | `staged-copies`: 64 boxes, and each user then loses its blocks. It fails unless a box uploads blocks that it has not saved | An edited answer |

Not checked here: the daily budgets of CPU, airtime and flash, the limits per member, joining at 90 % loss, and the 0.5 s bound on a prompt's delay.
The lab's fuzzer, its soak and focused tests cover those.

### Findings

The first passes ran on `adf646d`, `5a54692` and `ce19d4f`.

**The wrong answer after an upgrade came back by another route.** `89a4f12` had fixed it: 42 of the old releases' 54 answers were wrong, and none of 90 after the upgrade.
`fffa6b2` then let a box use its old blocks at once if its records show that no other box was ever trusted. Reading that rule suggested records that
are incomplete. A box that had fetched forged state under 0.4.0 got its earlier `records/` back, and upgraded in a partition: all 18 of its answers were wrong.
`18b016d` removed the exception, and the scenario keeps that case.

**By reading, pasted text has a timing channel.** A prompt holds back its disk's other reads while it imports, also pasted blocks. A member that is
downloading from that box would see a stall that only a right guess causes. This was not reproduced. `bd3b1ac`, after the final pass, ends the deferral before the first pasted block.
No check measures that stall, and the reads themselves still occupy the card.

Five results changed the audit instead of the product. These changes have had no second reviewer.

| Result | Change |
| --- | --- |
| The box under strace ended with 5 mutual neighbors of 12 | The new check had guessed a floor of a half. A box that is nobody's nearest is entitled to a third |
| `private_state` reported a private block with 2 unknown tokens | Its client had disconnected after 3 of 7 words, and the box prepared a next turn on those. The block equals exactly that, which is now allowed after a disconnect |
| In the final pass, it reported one more private block | Decoded token by token, it was its box's own system message on the edited template, and then the user's role token. That token is now allowed. The same record then passed, and so did a repetition |
| A real-model box peaked at 512.7 MB | On this machine the default context is 8,192 tokens. The audit now sets the 4,096 of a 512 MB box. Its load fills no buffer; `bench/measure_memory.py` does |
| Two attempts to forge under 0.4.0 gave no wrong answer | 0.4.0 signs what its engine exports, which differs from a forged file. The scenario forges only the first block, and lets the box compute the rest |

### Final pass after 0.5.0

It ran once on `1119c05`, with seeds 41 to 43. **No promise was violated,** and every planted violation was detected.

| Run | Answers checked | With fetched state | Other trials |
| --- | --- | --- | --- |
| Random faults, 36 boxes with 12 neighbors and a forging member, twice | 895; 887 | 122; 134 | 38,124 catalog deadlines, at most 7.1 s. The forger gave 14 and 28 wrong answers itself |
| The same, 30 boxes of 0.4.0, 0.5.0 and this commit | 981 | 145 | 359 faults; 31,324 deadlines, at most 7.4 s |
| The same, 12 boxes with one client each | 592 | 83 | 246 faults |
| The same, 14 boxes with the real model and the codec | 92 | 38 | 82 faults; peak RSS 348 MB |
| `copies`: stand-in; real model | 200; 130 | 56; 47 | |
| `staged-copies` | 110 | 26 | 23 uploads of unsaved copies |
| `preemption`: stand-in; real model | 87; 101 | 2; 3 | 88 and 94 suspensions |
| `upgrade` | 90 | | 48 of the old releases' 54 answers were wrong |
| `collusion` | 18 | | All 27 answers before the revocation were wrong |
| Disk audit; pause audit | 320; 265 | | 885 saves |
| 248 power losses of 20 machines with 44 boxes, at 4 Mbps, 2 % loss and 200 disk operations a second | 811 | 129 | 25,695 checks of saved blocks, and 171 confirmed changes. 56 losses came within 2 s of a save, and 6 cuts hit all machines |

`forgery`, `verifiers`, `open-invitation`, `pasted`, `unshare`, `encryption`, `merge`, `catch-up` and `naming` passed with 10, 24, 5, 12, 8, 6, 4, 41 and 10 trials.
The same 248 power losses had passed on `ce19d4f`, with 777 answers. The runs with random faults have 12 clients, or 6 with the real model, so each box is far busier than at the morning peak.
With the node change of `bd3b1ac`, only `pasted`, `copies` and random faults on 12 boxes were repeated. They passed, with 699 answers, of which 146 had fetched state.

Not covered:

- More than 64 boxes, and so record batches; real radios, cards and ARM.
- A member with changed code, a forging member with the real model, and timing channels. `pasted` counts packets, not their times.
- Whether a given answer came from the decoded tier. The box reports no such count, so `copies` and `collusion` only create the conditions for it.

## The audit of 0.6.0

A third model that wrote none of the product ran it, on real processes on a shared 32 vCPU VM at load averages of 18 to 50.
It compared the design's and the manual's promises with the checks above. These had none:

| Promise | Check | Planted violation |
| --- | --- | --- |
| An edit that is sent as a difference gives every box the exact text within a minute | `differences`: 204 boxes, since a smaller mesh has no batches. A fifth miss an edit by a kill, an old disk or an empty one, and both halves of a partition edit. Every box is then asked | A box in a partition |
| A confirmed template can be used at once while it waits for its batch, and reaches every box | `bulk-publication`: 204 boxes and three bursts of 30 templates, with an edit, a revocation, restarts, a dead batcher and a wiped publisher | A box in a partition |
| A marked text's certificate does not let one box forge its state after a publication | `forgery`: the operator publishes the forged texts through the forging box | No box requires signatures |
| Private text and templates never use each other's state, from flash or in the engine | `pasted`: at most the role's token is reused, in both orders | Both prompts are marked |

### First pass of 0.6.0

It ran once on `7399723`: every scenario, four runs with random faults, the disk and pause audits, both mixed meshes, and six soaks of 40 nodes and 7 days.
No answer was wrong, and no soak had a violation. The longest catalog delay was 21.4 s, at a load average of 50; in the other runs it was at most 7.7 s.

**Confirmed templates were refused for over ten minutes after the batcher died.** It was killed 15 s after a burst of 30 publications. All 20 requests for them got a 404,
because only that box had their submissions, and a lookup ends at the first candidate that knows nothing. The publisher was then wiped. After six minutes, 195 of 203
boxes had none of the 30. After 600 s and the batcher's restart, 31 of 100 requests for any of the 90 templates still got a 404. A minute later the records were on every box.
The first version of the scenario had passed, because its single burst had spread before the batcher died. It now prints how many boxes lacked their template.

**A slow box stayed nearly isolated** in one of three formations of 204 boxes. It was a join address and ran under strace. After 300 s it had 2 neighbors, where the
product's own minimum is 8, and it had lost its only neighbor three times. No promise covers that, and the cause was not found.

Three results changed a test instead of the product:

| Result | Change |
| --- | --- |
| That formation timed out | No box runs under strace in a mesh of over 100. Such runs therefore lack `socket_calls`, and no longer have a slow box |
| The new check of `pasted` reported 2 reused tokens | Two private prompts in a row began with the same of 17 words. Each text now has a unique first word, and the limit stays |
| `test-mixed-mesh.sh` failed with 0.5.0 | Since `fffa6b2` it required a recomputation after the upgrade, which only 0.4.0's blocks get. With 0.5.0 it now requires a hit at the first prompt |

### Final pass of 0.6.0

The same auditor ran it once on `f12f75b`. Its raw records were lost before they were tabulated, so only its verdicts remain.

| Run | Result |
| --- | --- |
| 18 scenario runs, two with the real model | No violation, but **`bulk-publication` passed only under a raised limit** |
| Five runs with random faults, on 12 to 204 processes | No violation |
| The disk and pause audits, and the mixed meshes with 0.4.0 and 0.5.0 | No violation |
| The 15 saved large cases | No violation. A revocation took at most 47.2 s, and a catalog 23.8 s |
| Six soaks | No violation |
| Small seeds 0 to 9,999, run later by an author of the code | No violation. A catalog took at most 29.8 s of 30, and a revocation 15.6 s |
| Large seeds 3000 to 3039 | **Seed 3003 fails:** two catalogs took 62.2 and 32.9 s |

In seed 3003, 123 boxes lose 25 % of their packets. Boxes that had just joined got a distant neighbor from the search's fallback.
The failure reproduces with `kvmesh-lab fuzz --nodes 600 --seeds 3003..3004`, and is not fixed. Without [that fallback](neighbor-discovery.md#boxes-without-neighbors-030), such a box has no neighbor at all.

`bulk-publication` had no 404, and the last template reached every box 657 s after the batcher's death. **That fails the scenario's limit of 600 s, and is not fixed.**
`c785a80`, whose message names only renames, had raised the limit to 1,080 s: the 480 s after which pushes replace a stalled batcher, plus 30 templates at the manual's rate.
That was weaker and had no review, so the limit is 600 s again. The scenario was not run again. The manual promises no such deadline. A run before the last fixes still had 2 of 30 templates queued after 1,080 s.

The power losses on separate machines were not repeated on this commit.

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
| An idle connection ends without a packet, also with a peer of 0.2.0, which sets no timeout | quinn-proto 0.11.19 `negotiate_max_idle_timeout` takes the one value that is set; `Timer::Idle` calls `kill`, which sends nothing | Yes |
| An evicted connection closes | quinn closes it when the last handle is dropped, and the pool's own task now holds one. Every eviction calls `close` itself | Yes |
| `stopped` on a finished empty stream proves that the peer is alive | It returns `Ok` only once the stream is acknowledged or stopped, and the connection's error otherwise | Yes |
| A directory that exists is durable | POSIX requires an fsync of its parent, which a kill can skip | No; see above |
| A schema keeps its meaning inside another | JSON Schema resolves `#/...` from the root | No; see above |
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

### Changes of tests for 0.3.0

The commits that change the product or a checker were read as they landed. That reading missed shorter link faults and
several exemptions, which [a later review](#review-of-the-loosened-fault-tests) covers.

| Change | Decision |
| --- | --- |
| The lab's checker measures delays, needs a mutual neighbor, requires blocks to stay in a summary, bounds every prompt's delay, and drops the 30 s exemption after an outage | Stricter |
| The soak's limits move into other files | Unchanged |
| The control rate on machines is a sum instead of an extrapolation | Accepted: it is the simulator's definition |
| Two rollback tests move, and lose their check of a file that no longer exists; two others confirm an edit's first step in advance | Accepted: the faults still hit the edit, and the assertions on texts are the same |
| `wrong_state_of_a_published_template_changes_no_answer` gets a third running box | Accepted: two restarted boxes no longer serve each other without one. The assertions are the same |
| A transfer that fails while its prompt is queued records no `FetchAbandoned` | Accepted: the prompt cannot be computed yet, and `prompt_delay` bounds it |
| `revoked_contact_after_start`, which is new, stops counting requests that a node receives and does not answer | Accepted: the promise is about what a node gives |
| The test of concurrent publications also allows the error "a concurrent change replaced this one" | Accepted: that outcome is documented, and the refusal has a deterministic test of its own |
| The package test revokes its purged third box, after it failed because a restarted box fetched nothing | Accepted with a `doctor` problem and an upgrade step. It is the price of the witness rule: a request would tell a revoked box which template is in use |

`new_mesh_settles_within_its_packet_budget` kept its limit, but passes partly by its seed: 3 of 12 link seeds exceed it.

### Changes of tests for 0.4.0

| Change | Decision |
| --- | --- |
| `congestion_limits_the_retransmissions_of_all_calls_together` keeps the channel congested while it counts (`30651b0`) | **Weaker.** Without the shared limit, the old test counted 84 attempts and failed. The new one counted 29 and passed its bound of 36; with the limit it counts 12. The bound is now 18 |
| `removing_a_damaged_block_waits_for_no_save_of_another` reads as a prompt, within 2 s instead of 2.5 s, and checks the deletion afterwards | Accepted: stricter for prompts. An upload's or a background job's read now waits for the queued deletion, which no test bounds |
| The store's power cuts fall into 30 ms instead of 20 | Accepted: the serial disk needs longer for the same operations. Each instant has 20 of the 600 trials instead of 30 |
| The fuzzer has no `clock_jump` | Accepted: no node code read that clock, and a lint forbids it. Seeds 0 to 119 inject the same number of every other fault |
| The state files' layout test covers both layouts, and every damaged byte and truncation | Stricter |
| The fuzzer signs edits with `TemplateHistory::sign_edit`, and skips a rollback that the history refuses | Accepted: seeds 0 to 119 check 692 confirmed changes, against 690. Only the audit submits the backup as a step of its own |
| The simulated disk is serial, tears the write in flight, and never repairs a failed sync | Stricter |
| The lab's checker no longer excuses a node that was paused while stopped | Stricter |
| The checker and the soak build filters with `BloomFilter::from_keys`; tests and scripts share helpers; the test of priorities has all seven | Unchanged or stricter |

### Review of the loosened fault tests

These changes followed failures, and had no review or an incomplete one. A model that wrote none of them reviewed them after 0.4.0.

| Commit | Change | Decision |
| --- | --- | --- |
| `02523be` | Link faults lasted 13.3 s on average instead of 20.5 s, in a commit about something else. The share beyond the 24 s after which a neighbor is unreachable fell from 41 to 23 % | **Weaker; restored.** The same commit's shorter gaps stay, so links are now faulty for longer than ever |
| `5565688` | A 404 from a wiped box | **Too wide; narrowed.** Any partition excused it, even one that cut off a single other box. Now no running member with its records may be on the box's side. The rest is right: such a box cannot know the name |
| `82d6c9d` | A summary to a revoked box, from a box without a witness | **Too wide; narrowed** in the same way. The 10 s also counted from the kill, up to 3 s before the start. The rest follows from the 30 s promise for catalogs, and covers only bits of shared blocks |
| `c0b28c2` | Summaries that a revoked box reads 10 s after its start | **Narrowed** by the same 3 s. The rest is accepted: about 1 s, once, in a process that predates the revocation. A member that ignores a revocation goes on sending for the second half of the run |
| `899e5f7` | 1 s for packets in flight | **Too wide; narrowed.** It also waited for any fault of the revoked box, and postponed the checks of records and state, which concern only later requests. Those have no allowance again. Summaries keep 1 s, extended only by a pause, because the trace has the time of reading and the relay delays by up to 0.25 s |
| `74274dd` | The growth of state files was checked from 24 days instead of 6 | **Weaker; replaced.** See below |
| `73929dd` | 64 seeds instead of 40, of which one found the missing limit of contacts | **Restored to 40.** Each case now ends with a lookup whose holders, up to six, cannot read their flash. On 0.4.0's node, 12 of 40 seeds find the bug, and so does the saved `more-holders-fail-than-a-lookup-may-contact` |
| `45ac741` | A third running box in `wrong_state_of_a_published_template_changes_no_answer` | **As strict.** Without it the dishonest box serves nothing, so the victim would reject nothing. The test still required an upload and the right answer |
| `7860b2a` | The package test revokes its purged boxes | **As strict for packaging:** every assertion is kept. But it and `45ac741` removed the situation in which the witness rule costs a fetch. `two-restarted-boxes-reach-no-witness` has it again, and requires right answers, no delay and current catalogs. The fetch itself stays lost |

`tests/test_audit_exemptions.py` has a case on each side of the four exemptions. After the narrowing, the audit at first missed its
own planted summary, which lay exactly at the end of the allowance. It now lies 0.1 s beyond it.
With the restored link faults, seeds 1 to 6 of 240 s had no violation on 0.4.0's processes. All but the first had the narrowed exemptions.

The 6-day check of state files cannot return as it was: 0.4.0 grows by 12 % a day from day 4 to 7 with 40 nodes, without a leak. Nearly all of
that is in `records/`, where a template's history fills for 8 days and outdated records wait for compaction (166 KB on day 8, 146 KB on day 9).
The soak now separates these. The remainder, about 60 KB, has the old limit of 2 % a day from 6 days on, which is half as many bytes as before.
Outdated records have the bound that compaction implies, on every day. Only a history that is never trimmed still needs 24 days.

| Build, 40 nodes, 7 days | Result of the two new checks |
| --- | --- |
| 0.4.0's node, seeds 1 to 4 | No violation |
| The same, seed 5 | **`current_state_growth` fails:** 6.8 % a day, from 56 to 67 KB |
| The same with 100 nodes, seed 1 | **It fails too:** 2.5 % a day, from 66 to 71 KB |
| Advertisements are never withdrawn | `current_state_growth`: 12.6 % a day |
| Replaced segments are not deleted | `record_file_size`, from day 1 |

The limit stays. In seed 5, 8 of the 11 KB are one day's step in the advertisements, the size of one stampede's text. The rest is steady:
a withdrawn advertisement leaves an empty record that only its signer reuses, so the records went from 38 to 55, of which about 15 were empty.
With 100 nodes they went from 69 to 95, of which 23 were empty, and made 3.4 of the 5 KB. That ends only at 32 records per member.
With attestation, seed 1 passes with 40 and 100 nodes, but on 147 and 218 KB, so the same limit allows more bytes. Seed 5 was not repeated.

The audit's `two_users` check ended with the rule that a marked text waits for its second user. `private_state` still requires
every shared block to be of a marked or published text.

### Changes of tests for 0.5.0

A model that wrote none of these changes read their diffs. It did not plant bugs to measure their strictness.

| Commit | Change | Decision |
| --- | --- | --- |
| `aee277b` | Two tests of the two-step edit became tests of a lost box and of a box that lacks the last edit; `confirm_backup` and the test of aborted edits are gone | **As strict.** An edit is one record, so half an edit cannot exist. The first test now loses a disk, and the property test still generates 0.4.0's aborted edits |
| | `show --at` and `surviving_change` | **Stricter** |
| | The history property covers the last 9 versions instead of all versions of the last 8 texts | **Weaker; partly restored.** It asserted nothing about a rollback across more versions. Now that text must still be stored, and the result must be right or a refusal. The refusal is new behavior: after more stagings in a row than the history holds, `rollback` needs `--to` |
| | The mesh fuzz scenario no longer exposes `TemplateRevision` | **Weaker; accepted.** Only the operator signs it, and the fixtures of four releases decode it |
| `1d895f4` | `trust.rs` became three files | **Stricter** in its goal: no wrong answer, where it had required one. **Three losses, restored:** the audit of an empty answer was dropped unlisted; the digest list's test had also bounded the time to fetchable state by 35 s; and the prompt after an overflow waited 20 s instead of being queued |
| | Fetch tests choose the third box as verifier; a template spreads from its first use; false trending templates leave budget for attestations | **As strict** for the new rules |
| | False advertisements use slots 16 to 31 | As strict then. **Partly vacuous after `eea924c`,** which gave slots 24 to 31 to named templates: half of them, and the only false record of `only_a_rendezvous_box_replaces_an_advertisement`, never reached a node. Restored, and the helper refuses such slots |
| `92180d8`, `756dbe9` | No `two_users`; the soak's two new checks; a dishonest node's own answers are exempt | **Accepted.** Other nodes are exempt only while two dishonest ones are unrevoked, which needs `--collusion` |
| `24d6cee`, `41e64a9` | The connection limit with busy connections; `max_tokens` 0; a tool result after the calls | **As strict:** the same limits, and all 256 requests must finish |
| `5ff81fe` | Store tests list only `blocks/` | **Weaker; restored.** They no longer noticed a stray file elsewhere. The power-cut and model tests now exempt only the key and its temporary file |
| `de3477a` | `holder_failure`, `known_faults` and the guess test run without replication, with a verifier | **As strict.** Both holders fail, and the requester must have no local state. The guess test in the simulator keeps the default policy |
| | The marked template's test, the demo, `test_real_model.py`, `test-binary.sh` | **Stricter or equal** |
| | The building view's test waits for its states | **Accepted:** it tests order and visibility, not time |
| | `systemd-guest.sh` checks a verifier's copy instead of a fetch | **Weaker; open.** No block transfer runs under the unit's sandbox. That needs a third box, and neither version was run |
| `12d09fa` | Two advertisers exhaust 5,700 s; the dishonest box loses its blocklist; no churn meter | **As strict.** With its blocklist, that box served nothing in 3 of 6 runs, and the test failed |
| `09e7054`, `1359560` | The checker excuses a wait while another prompt runs | **Too wide; narrowed.** Between a prompt's arrival and the suspension that it caused, both prompts were excused. The running one is now charged. Of seeds 0 to 299, 285 then exceeds `prompt_delay` (0.94 s); 140 does so under both rules (0.6 s). Both resume a prompt on slow flash |
| | No preload in `large_cache`; 1 s before a queued prompt; a planted bug moved | **As strict:** each restores the situation that its test needs |
| `d578ce8` | The rebuild's privacy test compares with `rebuilds_prefixes = false` | **Accepted** for the rebuild. It no longer shows that the private prompts themselves leave later save times unchanged; the threat model lists that effect |
| `eea924c` | The mixed mesh asserts equal answers where it had fetches or a hit | **Accepted:** those cannot work between the releases, and the new box must fetch nothing from an old one |
| `45445cd` | The profile test has no preload, and expects a read to overlap an import | **As strict:** an exact time, with the same tolerance |
| `d0f1c0f`, `cdc30cf` | Other cases in the ignored benchmark of waits | **Unchanged:** no assertion was removed |
| `3cfb0f9` | The compatibility test again requires hits on the box that did not publish, which `fbc95b0` had dropped; so does the upgrade test | **Stricter** about hits. No test requires a right answer from old blocks before a dishonest publisher is revoked or audited, and the [rule](trust.md#blocks-that-040-stored) does not give one |

The auditor reviewed that reviewer's own changes, and the later ones:

| Commit | Change | Decision |
| --- | --- | --- |
| `fbc95b0`, `3cfb0f9` | The compatibility test lost and regained one box's local hits | **Unchanged** in sum |
| `23ce4ce`, `8bbc067` | A preempted prompt is charged until its suspension; valid slots for false advertisements | **Stricter** |
| `d382414` | Exactly 20 computed tokens after a rebuild, instead of fewer than 10 | **Weaker by 11 tokens; accepted.** It still fails without the rebuild of 1,800 tokens |
| `4027bae` | An upgraded box of the mixed mesh may or may not recompute | **Weaker; accepted** as a test of the new rule. That rule allows the wrong answer [above](#first-pass) |
| `c24edf1`, `675ec46` | An advertisement that understates its length must cause no computation | **Stricter.** The honest control keeps the old bounds |
| `b5fb693` | The delay checker counts only a prompt's own suspensions. 16 of 26 failing seeds then pass | **More lenient; accepted.** Another prompt's suspension does not show that this one held the engine. It trusts the node's `lookup_id`, and nothing here bounds the wait of an overtaken prompt. [Ten seeds still fail](preemption.md) |
| `8b3bdcb` | The shaped link's test prints its TTFT, after 1.159 times the limit failed its bound of 1.15 | **Weaker; accepted,** because it is a speed figure without a fault. That test no longer fails on a slow fetch |

### Second review of 0.5.0

The auditor of the next release reviewed what had only one reviewer, or was rated weaker.

| Change | Decision |
| --- | --- |
| `private_state` allows the next turn's start and rebuilt prefixes | **As strict.** Both derive from the same box's prompts, and the set for shared blocks did not grow |
| The forging member's files and answers are exempt | **Accepted.** It also skips that box's `token_counts` and `fetch_scope`, which every other box has. Its packets, summaries and logs are still checked |
| `verifiers` asks each box for each text | **Weaker; restored.** A local copy satisfied it, and a box computes copies without any signature. One box now loses its blocks, and must fetch all 8 texts |
| The forging member must itself answer wrongly; it is the only holder | **Stricter,** both |
| `d382414`: exactly 20 computed tokens instead of fewer than 10 | **As strict** for its purpose: an exact count fails on any lost block |
| `4027bae`: an upgraded box may or may not recompute | **Weaker; restored** in `fffa6b2`, as a count of recomputed blocks. The `upgrade` scenario checks the answers |
| `b5fb693`: only a prompt's own suspensions count | **Accepted.** The old rule charged a prompt for a run that was not its own. Without the prompt's final event the old rule applies, and both cases have a test. Nothing bounds an overtaken prompt's wait |
| `8b3bdcb`: the shaped link's TTFT is only printed | **Weaker; restored** in `c5189fd`, in virtual time, for each of 12 lengths instead of a mean of 3. Between processes it is still only printed |

### Changes of tests after 0.5.0

A script listed every Rust test whose body differs from `6e30256`, and the auditor read those, the harnesses, the lab's checker and the shell tests. It planted no bugs.

| Commit | Change | Decision |
| --- | --- | --- |
| `89a4f12` | Three tests of old blocks became three others. The compatibility test waits for the recomputation before it requires hits | **Stricter** about answers: two of the old tests required the unsafe hit. Equal digests now prove that the old files were read |
| `ab645b0` | Harnesses close their invitation. A fuzz case's own closure covers its last node instead of all | **Narrower; accepted,** since nothing is fetched without a closure. The mixed mesh lost its only closure after a revocation, which `fffa6b2` **restored** |
| `05b9bb3` | Simulated nodes start with the closure on disk | **As strict** as 0.5.0, which closed none. But no simulation of 600 boxes now spreads a closure, which had cost 490,000 packets and missed its confirmation |
| `260b5fc` | The test of a stream's halves went with `split` | **As strict:** every assertion is kept |
| `dcea3b9` | Two tests of the codec's kernels were rewritten | **As strict:** the same ranges and overflow, against a plain product |
| `e2503e4` | Half of the suspensions restore their prefix from a copy | **Stricter** in scope; the recomputed case has half of its trials |
| `081fcc6` | `--routing hwmp` begins after the history | **Weaker; open.** A collapse during the history no longer shows, so Linux's default settings pass `peak-building`, which they had failed. That pass says nothing about them |
| `21f1613` | A slow holder is excluded through two calls | **As strict:** the same rates and result |
| `96c2fdf` | Pasted text may be faster, but others must observe no difference | **Stricter** for a saved copy. **Weaker** for a trending guess, which stays in the engine. **Restored** in `973e45d` |
| | Three tests of flash reads turn the decoded tier off; a fourth of the interrupted prompts are not streamed | **As strict:** each restores the situation that its test needs |
| `3518c0e`, `231a173` | Two new tests of the decoded tier use shorter prefixes, and one allows 0.5 s instead of 0.3 s | **Accepted.** It still requires the opposite result without the tier |
| `bcbd64f` | The new test of a dead holder waits 120 s instead of 30 s for its second holder | **Accepted** for its limits, which are unchanged. No test bounds the time until a second holder serves |
| `238cbc1`, `83ebdd7`, `82fa8b3` | Tests and planted bugs follow the moved code | **Unchanged** |
| `7cdcfa5` | With 0.5.0 as the old release, the mixed mesh skips two checks of 0.4.0's limits, and accepts a local copy for a fetch | **Unchanged** for 0.4.0. It shows no fetch between 0.5.0 and this release |
| `9e27f28`, `18b016d` | The fixture of 0.5.0; only a box that recomputes has a fast engine; the test of the sole trusted box went with its rule | **Stricter.** `89a4f12` had made every box fast enough to hide an unreadable block |
| `e918db0`, `0067c61` | Five tests and five message types are renamed | **Unchanged** |
| | Two new tests of the control plane got their limits after a measurement: 20 late joins of 100 instead of 10, and 125 packets and 7 h instead of 100 and 6 h | **Accepted** as guards against regressions. They do not show that the first limits are met |
| `39eeba4` | The real model's identity test sends its cold prompts one at a time | **Accepted:** every assertion is kept, and the other rounds are still concurrent. It no longer has busy verifiers, which the audit has |
| `1259500` | A test of limits sets the former default context, and two planted bugs follow the code | **Unchanged** |

### Changes of tests for 0.6.0

The auditor of 0.6.0 read every change to a test or a checker since `1259500`, and the previous auditor's changes of its own checks. It planted no bugs in the product.

| Commit | Change | Decision |
| --- | --- | --- |
| `8aa2d0c` | `prompt_delay` excuses the runs that a dishonest node discards | **Weaker; accepted.** It turned three of four failing seeds into passes; `183ce61` changed the product for the fourth. Promise 2 has stated that restart since 0.5.0, and an honest node gets no excuse, so a needless restart still fails there. But the checker takes the node's own word for the restart and its duration, bounded only by the prompt's age. It does not verify that two signers were blocked, and no unit test lies on either side of the exemption |
| `183ce61` | The test of pasted text runs with `reuses_pasted_templates`, under a new name. A new test compares the exact time of every packet under six probes | **Stricter** for the default: four of its probes must detect the leak with the setting on. With that setting, promise 6 does not hold, as the threat model says |
| `d4fa8c0` | Three new tests of expired advertisements and failed removals | **Stricter.** It changes no limit of the soak; the product changed to meet them |
| `79f5fb9`, `0e5880c`, `47c5799`, `db150cb`, `53f539a` | New tests. One test takes its texts from a helper with the same seeds, and a fixture's demand has new fields | **Stricter or unchanged** |
| `66a8002` | A planted bug follows a renamed field | **Unchanged** |
| `5dfc134` | The decoded tier's test has 2,730 snapshot tokens instead of 4,096, and a case that must be slow | **Stricter** |
| `5613178` | The simulator's allocator caches freed blocks | **Unchanged:** a node's heap is counted above that cache |
| `d7d11a6` | The codec's quality benchmark has a third set of texts | **Unchanged** for the other two |
| `a3d6fb2`, `9b6d05e` | `private_state` allows the user's role token after a rebuilt prefix, and a next turn on an answer that was cut short | **Wider; accepted.** Both add only states of the same box's own prompts, to the set for its private blocks. The set for shared blocks, which is what promise 6 rests on, did not grow |
| `d1dff19` | `mutual_neighbors` requires a third of `neighbor_count` instead of half | **Weaker; accepted.** It is the product's own minimum (`compute_min_neighbor_count`), and the manual promises no number. A box with fewer neighbors also has fewer catalog deadlines checked |
| `1e6f25c` | The real model's audit has a context of 4,096 tokens, after a peak of 512.7 MB with 8,192 | **Weaker; accepted.** That is a 512 MB box's default. The audit no longer covers the longer context, and its load fills no buffer, so its `memory` check is far from the worst case |
| `3e3f5bf` | The `upgrade` scenario's forgery, and a box with old records | **Stricter:** the run fails unless the old releases answer wrongly |
| `72e589a` | The mixed mesh requires a recomputation only of 0.4.0's blocks. The auditor wrote this change, so another model reviewed it | **As strict:** 0.4.0's checks are unchanged, and 0.5.0's blocks must be a hit at the first prompt |
| `67b2dc2`, `cf981cc`, `e48f49e`, `1848115` | New tests of closures and sampled comparisons; moved and renamed tests | **Stricter or unchanged** |

### Changes of tests for 0.7.0

A model that wrote none of these changes read the changed lines of tests, checkers and fuzz generators from `35f3932` to `5b5a3b5`. It ran nothing and planted no bugs.
"Forced" means that a recorded cost of a fix requires a weaker check. "Open" names a stricter replacement that was still missing at [the second review](#later-changes-of-tests-for-070), and "Closed" one that it confirmed.

| Commit | Change | Decision |
| --- | --- | --- |
| `46cd178` | Packet budgets subtract the product's count of periodic packets, and one subtracts the measured idle frames. An idle box may send a packet every 8 s instead of 300 | **Weaker; forced** in a healthy mesh. Closed by `a75ed9a`: [56 packets/s instead of 6](../docs/performance.md) among 600 idle boxes |
| | The same subtraction with dead neighbors, after a power cut and with a dishonest member | **Unjustified.** It has no cap, so a storm of comparisons passes. Closed by `40bab91`: at most the idle limit is subtracted |
| | After a private prompt, the packet count equals that count instead of 0 | **Weaker than forced.** A prompt that triggers a comparison passes. Closed by `40bab91`: a run without the prompt has equal times, paths and lengths |
| | An isolated box may wait 60 s instead of 2.1, and one with a late network 30 s instead of 11 | **Weaker; forced** by [the fix of outdated texts](bugs/W6-late-network.md). The latter must now have the current text |
| | The probing box's own packets are dropped until its probe | **Weaker than forced.** A comparison might deliver the revocation. Closed by `40bab91`: a control without the probe must lack it |
| | The compatibility tests skip the isolation timeout | **As strict:** they test files |
| `152a71f` | A prefill restarts after the loss of one signer, with wrong state in both cases | **Stricter** |
| | `prompt_delay` excuses restarts on honest nodes too | **Weaker than forced.** [The restart](bugs/W24-suspect-state-in-running-prompts.md) is a recorded cost, but one revocation or forgery excuses every later restart that any node reports. Closed by `c98eb94`, which ties each to the loss of its signer |
| `062af8f` | An exempt answer may end with the error that it is wrong | **Weaker; forced** by the same fix. Closed by `c98eb94`, which requires that prompt's `PromptRestarted` |
| `e9a85d5` | Templates arrive in 5 and 30 s instead of 540 and 900, and on all boxes instead of on request. The audit does not wait 15 s | **Stricter** |
| | Bursts may take 500 and 300 packets per box instead of 42 and 210 | **Weaker; forced.** Closed by `c8fe10b`: 420 and 300, for [a measured 382 and 291](bugs/L1-edit-lost-in-batch.md). The review had asked for 400 and 265, from the earlier 367 and 240 |
| | The benchmark of 1,000 publications has no packet limit | **Unjustified.** Closed by `c8fe10b`: 1,860 for a measured 1,692, and 300 s after the last confirmation |
| `d7e8604` | A new test requires a merged file to grow by 50 bytes instead of by half | **Unjustified,** and in a commit about the journal. Closed by `2281082`: the file must have both texts' entries |
| `d93c41b` | The history's oracle expects no text for a version without one | **Stricter** |
| | The rollback of a staged text has its own test | **Stricter** for one computer. Closed by `b08227e`, which restores the case of another computer's staged text |
| `a990d28` | A silent holder counts for all blocks; the backoff test has stalls instead of unreachable holders | **Stricter** about contacts. Closed by `c98eb94`, which restores the case of three unreachable holders |
| `a82758e` | A client's background requests are not streamed | **Weaker; forced** by [a recorded cost](bugs/P21-preparation-delays-prompt.md). Streamed prompts have the opposite test |
| `a3eec0c`, `ab819cf` | Mismatched vocabularies may refuse a character; six control characters become symbols | **As strict.** The first required a silent loss, and the second lists every exception |
| `56cbdba` | A block returns after a day of read errors, instead of being deleted after an hour | **Stricter:** the test required a loss |
| `87daeec` | Four store tests evict blocks themselves | **As strict.** `popular_blocks_stay_under_a_lowered_budget` checks the choice |
| `e33dfd9`, `11f577f`, `aa00e82` | An overflow fails its own prefill; slices have 16 MiB; continuation fields are refused after a user's message | **As strict** for the new rules |
| `23bee5f`, `3e421b1`, `a6f7356` | Fewer partitions excuse a replaced text; large audits have a slow node; a removal needs a cause | **Stricter.** Any removal after a revocation or forgery is still excused |
| `b36f606`, `49263e3`, `525aae3`, `12a7cdb`, `46209ea`, `48dba44`, `f77da74`, `0ba20e4` | More assertions, more cases or harder setups | **Stricter** |
| `53956fd`, `b453da8`, `d2dcfbf`, `d0b5cfa` | Setups delete both blocklists, and select 0.4.0's fixture by name; a count includes a separator | **As strict** |
| `e1a9a08`, `5ba7b86` | The fsync test expects the injected error's code; a new test of dead holders starts just after a periodic comparison | **As strict,** but not in commits of their own |
| `3c36584` | The expected failure of an uninterruptible answer is removed | **Stricter** with `5ccafd4`, which has the fix and its test |
| `fa1db02`, `cb53b25`, `7d311d6`, `3ebe6eb` | Planted bugs follow the code | **As strict** |
| `30d091a`, `3eee77f`, `5c2ee59`, `c488e0f`, `6ead08a`, `3ecc25f`, `50d3647`, `e556f31` | Tests follow changed interfaces, and harnesses gain options that are off by default | **As strict** |

The same model reviewed older changes that the tables above omit, wholly or in part:

| Commit | Change | Decision |
| --- | --- | --- |
| `e564a09` | The broadcast tests bound the 90th percentile of received packets instead of the mean of sent ones | **Unjustified.** Lost packets and those of the busiest boxes use airtime too |
| `d646bf4` | They bound the mean without the ten busiest boxes, by 42 instead of 50 | **Unjustified** as a replacement: the limit is lower, but those packets had no bound. Closed by `c8fe10b`, which bounds all sent packets by the original 50 |
| `78891b9` | The test of overlapping publications builds the tree before it counts | **Unjustified.** Closed by `c8fe10b`: a case without a tree has the same limits |
| `78c69e6` | It counts for exactly 300 s, instead of until 270 s after the edit has spread | **As strict** for a limit per five minutes |
| `de3477a` | `holder_failure` waits 80 s instead of 40 before its prompt | **As strict** about the fallback: faults and limits are unchanged, and both holders fail. Open: wait only 30 s after the verifier's save |
| | `systemd-guest.sh` has no fetch | **Unjustified,** and still open: it needs a third box |
| `eea924c` | In the mixed mesh, the new program edits only through a new box, and the old one must refuse a rollback | **Weaker; forced** for 0.4.0, which retains no revisions. Closed by `fa90600`, which edits through an old box from 0.5.0 on |
| `ae928f6` | The manual reports other large seeds, and so drops the failing 1027 and 1098 | **Unjustified:** [neither was fixed](control-plane.md#late-catalogs-of-the-large-seeds-1027-and-1098). In [a rerun](bugs/P5-late-catalogs-in-large-seeds.md), 1027 passes and 1098 still fails. Open: save both cases. Only seed 3003 is saved, as an expected failure |

### Later changes of tests for 0.7.0

A model that wrote none of these changes reviewed those from `5b5a3b5` to `3d7a54e`, and checked the replacements above. It read them and ran nothing.

| Commit | Change | Decision |
| --- | --- | --- |
| `cd462de` | After seed 82 failed, `slow_fallback` measures the client's wait from the prompt's restart | **Weaker; forced** by [the restart](bugs/W24-suspect-state-in-running-prompts.md): the check was wrong to count discarded computation as idle time. The limit is unchanged, and the case is saved. Before a justified restart, only the node's own trace now shows a stall |
| | It accepts any restart within `removal_cause_periods` | **Weaker than forced.** Those include disk faults, and every node after the first revocation or forgery. The 0.5 s check still counts an unjustified restart, but it subtracts flash time and skips `FetchMode::Sequential`. Open: use `is_restart_justified`, and test that an unjustified restart still fails |
| `8408b44`, `c866531` | Two setups and a tested step of the operator's guide pass `--accept-members` | **As strict.** The refusal is [a recorded cost](bugs/L28-unused-computer.md) with its own test. No assertion changes, and later commands run without the option. The step of the guide changed in the commit of the fix |
| `5cf81f4` | With 0.4.0, the mixed mesh's last edits have three upgraded boxes instead of two | **Weaker; forced** by [a recorded cost](bugs/L5-legacy-quorum.md). With two, the edit must fail and leave the text unchanged. Open: check the message, because any failure passes |
| `9e2306a` | The new `failed_unshare_can_be_repeated` waits for an attestation instead of saved blocks before its fault | **Unjustified as recorded.** The assertions are unchanged, but the fault no longer overlaps the library's write. The change is in the commit of another fix, which does not say why the test was wrong. Open: record the failure, or test that overlap |
| `c8fe10b` | The broadcast tests bound sent packets too | **Stricter.** Open: the benchmark bounds only received ones, the limits 465, 350 and 14 have no recorded measurement, and the rise from 240 to 291 has no explanation |
| `c98eb94` | A restart needs a cause | **Stricter,** with a unit test of accepted and rejected causes |
| `40bab91` | Budgets cap the periodic packets, and two tests have controls | **Stricter.** In `kvmesh-net`, the cap also counts stopped boxes |
| `2281082`, `b08227e`, `fa90600`, `1ab99f7`, `c79b84a` | More assertions, more cases or harder setups | **Stricter** |
| `e8664ed` | The page must list template use instead of the hash of a model name | **As strict:** [the lookups are removed](bugs/L1-edit-lost-in-batch.md) |
| `724c62e` | The README's known issues may also have Rust tests, and seven cases are added | **As strict.** Like the earlier case, they run only with `KVMESH_ALL_KNOWN_ISSUES=1` |
| `3d7a54e` | A saved large case that 0.6.0 passed becomes an expected failure | **An open regression,** [recorded as P43](bugs/P43-late-catalogs-in-saved-cases.md). The case and its limits are unchanged. Open: find the cause. `one-relay-serves-many-slow-boxes` fails too, and is not marked |
| `ab15b0a`, `a5c4835` | A test follows a changed interface, and the simulated disk gains a fault that is off by default | **As strict** |

The expected failures in Rust that `9e2306a`, `873ad77`, `2bd3711` and `3d7a54e` add are all new tests.

### Last changes of tests for 0.7.0

A model that wrote none of these changes reviewed those from `3d7a54e` to `0d27f22` by reading. It ran no test, and checked only that each mutant's pattern still matches.

| Commit | Change | Decision |
| --- | --- | --- |
| `c4614b4`, `c013ca0` | A withheld block's 30 s count from its second signature | **Weaker than forced** by [a recorded cost](bugs/P1-activated-template-not-served.md). The holder's own report suspends the deadline without limit, and only the fuzzer checks that report. Open: bound the time to a signature. The manual lists it as not tested |
| `d864fd0`, `cab10e6` | No summary is owed until a restarted box reaches a third; two tests get a third box | **Weaker; forced** by [a recorded cost](bugs/S27-summary-to-revoked-box.md) |
| `9191e4d` | After seed 641 failed, a late joiner is that third box only once it lists a neighbor | **Weaker than forced:** it is a member earlier. Open: count from when it can reach a join address, add a unit test, and save the seed |
| `bc2464f` | After a pasted text, the audit ignores packets with the lengths of idle ones | **Weaker; forced** by the periodic comparisons. `private_prompt_changes_no_packet_of_the_mesh` still compares every packet |
| `40b0587` | The product's count of periodic packets excuses as many during a lookup | **Weaker than forced.** Closed by `48e655e`, which excuses at most four |
| `329b845`, `a25527b`, `b3cc769`, `1883b35` | Expected failures give way to Rust tests, most of them simulated | **As strict** in their assertions. P14's test has three seeds, and one of 40 missed its limit |
| `36b50ba` | The expected failures of H20 and P6 are dropped | **Unjustified:** the replacement has 200 boxes instead of 600, and a part of P6 remains. Closed by `99d6ea5` and `0d27f22` |
| `2ffe828` | H21's case has a real memory limit of 427 MB | **Stricter,** but any exception counted as the bug until `99d6ea5`. No test covers the fixed limit of 512 MB |
| `8637364`, `a9b1517`, `13b1ace` | The simulator discovers paths from the start, and spreads the closure | **Stricter.** [Up to four saved large cases fail](../crates/kvmesh-lab/tests/large_regressions/README.md). Open: mark those as expected failures, instead of the cases of P5 and P43, which pass |
| `9db5978`, `80e71fd`, `cd68945`, `ef6207d`, `440bd46`, `2861d20`, `5f00991`, `cab10e6` | New checks, and fewer exemptions for restarts, unlinks, loss, removals and revoked boxes | **Stricter,** with injected violations |
| `7ff9bd5` | After seed 716 failed, a justified restart's discarded time is subtracted | **As strict:** the check was wrong about suspensions. The limit is unchanged, and a unit test has both outcomes |
| `0b160a6`, `8748566`, `feef58a`, `9bc84cf`, `f5d8f76`, `a7bac49`, `fd4ed6c` | A lower limit, more cases, and expected failures that must pass | **Stricter.** S3 and S29 keep narrower expected failures |
| `81ab120`, `7a09343`, `8d3872a`, `cd516c7`, `7b1e944`, `eee4454` | Setups no longer depend on a race, a slot, a free port or a late audit | **As strict.** The dishonest holder must still upload |
| `bab4c83`, `8468e7d`, `f2d3dce`, `e620b42`, `86f6b85`, `13eb337`, `26ad023`, `7139edf` | Tests, harnesses and mutants follow the code; a lookup is reported once | **As strict** |

Of the earlier open items, these are closed: the justified restart (`cd68945`), the refusal's message (`70bd87a`), the failed unshare (`18fb942`), the wait of 30 s (`5d74641`),
the transfer under the sandbox (`ce7440e`), path discovery during the history (`8637364`), and the seeds 1027 and 1098 (`7e5fca6`).
Still open are the three items of `c8fe10b`, and the causes of [P43's original failures](bugs/P43-late-catalogs-in-saved-cases.md).

Two new tests prove little. `path_discovery_ends_soon_if_radios_are_25_s_late` passes without its fix. `key_replacement_keeps_a_name_through_a_reset_and_revives_no_ended_one` sleeps for 6 s
before it requires a name's absence, so a loaded machine can hide that bug.

After that review, the README and `tests/test_known_issues.py` were updated for P5, P6, P43, P54 and S28. The scenario `collusion` has lost its force after the revocation, because an audit catches the colluders first.
That is closed, as are the objections to `9191e4d` and, with [a check of signatures](bugs/X15-unbounded-signature-delay.md), to `c4614b4`.

### Changes of tests after `f180ac7`

A model that wrote none of them reviewed the changes to existing tests, checkers and simulator models in `f180ac7..70889d0`, by reading only, so the last column rests on the diffs and the journal.

| Commit | Change | Strictness | Verdict | Failing runs now pass |
| --- | --- | --- | --- | --- |
| `47dbcc9` | The 802.11s model discovers paths in order of arrival | Weaker for early destinations | **Objected** in part. The order of first requests is right. But a repetition keeps its first `queue_position`, because the `u64::MAX` of its comment is never assigned. It overtakes a whole burst instead of joining the end of the queue, which favors P57's fix | P57's test, together with its fix |
| `93bd427` | The test of scattered boxes partitions 4 boxes chosen by ID instead of 7, and gains a variant with 600 | Not comparable | **Objected.** A fault test's workload changed in a product commit that does not say so. Four boxes may be harder to find, but the case of seven is gone | Not recorded |
| `87e111e` | Seed 1252 moves, unchanged, from the known issues to the regressions | Stricter | **Objected** in form only: it is part of the fix's commit, which does not say so | By the fix |
| `82a685d` | A third box counts after a connection of 10 s, or once a summary was sent | Weaker | Accepted. The old check demanded a summary that the protocol forbids, and no promise covers so short a connection. A box that wastes one goes unnoticed | Seeds 2389, 3922 |
| `a25a466` | Damage excuses a removal at the same instant | Weaker by that instant | Accepted. The block was damaged, and a removal 1 ms earlier still fails | Seeds 3304, 3966 |
| `268a560` | Reports during a probe count, and an evicted block is not probed | Weaker | Accepted. A response must still match a report from the time of its request. Only the journal mentions the second part | Seeds 11536, 14206, 16576, one saved case |
| `9ee1e4c` | A summary entry belongs to a block's last file | Weaker | Accepted. Stale entries are legal, and a damaged last file or a private block still fails | Seed 7005 |
| `e3c7667` | 16 to 21 next turns are prepared instead of 33 to 39 | Weaker minimum, stricter maximum | Accepted. It has no faults, and follows a documented halving of their budget | That test, after `a906b25` |
| `1bf4409`, `e83288f` | A new box is a third member once it can join; the time to a second signature is bounded | Stricter | Accepted | No |
| `c3dfeae`, `83b23c9`, `859a677` | The cases of L40, W50, P57 and P58 must pass | Stricter | Accepted. Their bodies are unchanged. W50's runs only with `KVMESH_ALL_KNOWN_ISSUES=1` | By the fixes |
| `7fa4032`, `169d0e6`, `c14eae1` | The known issues lose P57 and P58, narrow L40 and gain P81 | Equal | Accepted. P58's fix made P81 worse: 7 late boxes of 10 instead of 1 | No |
| `f8014da`, `d425c8d`, `91aaf10`, `a906b25`, `6986fe1` | A new field, imports, and a further stage of the memory measurement | Equal | Accepted | No |

### Changes to tests and checkers after `70889d0`

A model that wrote none of them reviewed the changes to existing tests, checkers and simulator models in `70889d0..0f352c5`, by reading only, so the last column rests on the diffs and the journal.

| Commit | Change | Strictness | Verdict | Failing runs now pass |
| --- | --- | --- | --- | --- |
| `689a70a` | A block that left the trace during a disk fault fills the cache until 256 s after that fault | Weaker | **Objected** in part. A suspended block does keep its file. But only a read error suspends one, and four of the fuzzer's six kinds of fault are write errors or a full card. Blocks that those really evict count too, and can excuse any removal | Seed 74119 |
| `ff7d1e9` | A prompt with cached blocks may take one more read for each suspension before it computes | Weaker by those reads | Accepted. The promise compares with a local cache, which discards that read too. The limit of 0.5 s is unchanged | Seed 91277 |
| `287a7d2` | A marked text of whole blocks needs no signatures if a replaced text extends it | Weaker | Accepted. Its box never had that template. As with the existing exemption, the time of the replacement is not compared with the prompt's | Seed 20009 |
| `8c516e4` | A new box's connections to a third member count only after its join | Weaker | Accepted. It cannot compare revocations earlier, and the time ends once it could reach the join address. P83's case moves, unchanged, to the regressions | Seed 23117 |
| `ab46f00` | A test of damaged blocks waits 60 s instead of 30 s before its restart | Equal | Accepted. The restart must leave the engine empty, which a resumed audit prevents. The fault and the assertions are unchanged, and a new test restarts with a pending audit | That test, after `a2af318` |
| `ec0ad75` | The tests of two disks also restore a holder, so that the second disk has a majority | Equal | Accepted. The disks still do not see each other, and `bd99794` tests the old partition, in which a refused command must change nothing. The commit does not say that one backup is taken 30 s later | Those that `bd99794` would refuse. L40's test still fails, and its original command is refused |
| `08585a3` | P6's expected failure has 60 s after a power cut instead of 30 s after a restart, on a card that is half as fast. An ignored one adds 600 full caches | Equal | Accepted. The 30 s are promised only for new blocks, and the verification exceeds the limit by the same factor | No |
| `74bee20`, `f3a8bc5` | P53's test must pass, and a case among 100 boxes becomes its expected failure | Stricter | Accepted. Its body is unchanged | By the fix |
| `c06dce5` | P54 leaves the known issues. Its saved case is unchanged, but no test runs it | Equal | Accepted. Two new tests cover the fix. But it passes in one recorded run of a case that depends on timing, and nine of 58 waits for the closure still exceed 30 s, untraced | By the fix |
| `a1d26de` | The test socket that changes its address reports its source address | Equal | Accepted. The real socket does so too, and the commit says so | No |
| `63935d7` | The ignored test of sparse groups among 600 boxes becomes an expected failure | Weaker, but it had never passed | Accepted as a record of an open bug. Its body is unchanged. The failure is untraced, and its box was not `isolated`, so it may not be P81 | No |
| `9c8be6a`, `ef9e9df` | P72's test leaves with its reverted fix, and returns unchanged with another | Equal | Accepted. The fix was replaced, and the limit of 740 s that it had exceeded stays | By the fix |
| `cae2a7f` | The victim of `collusion` has no budget for audits, and its answers must be wrong until the revocation | Stricter | Accepted. The scenario could not fail before | No |
| `fb8c64f`, `d06fd51` | A repeated path request joins the end of the queue, and the case of seven scattered boxes returns | Stricter | Accepted. They settle the objections to `47dbcc9` and `93bd427` | No |
| `f3d9039`, `767ad8d` | P82's case moves, unchanged, to the regressions, and P82 and P83 leave the known issues | Stricter | **Objected** in form only: the move is part of the fix's commit, which does not say so | By the fix |
| `16460bb`, `6651d55`, `e8ea743`, `a1bc2c0`, `6a589bb`, `a2cd82a`, `2bd0497`, `03f34ec` | The known issues gain P82 (twice), P83, W63, P89, P92, P95, W70 and a second test of L40 | Equal | Accepted. All are new tests. P81's fix made P95 more frequent | No |
| `ba709bd`, `3eeee59`, `7c12d65`, `6c8605d`, `a2af318` | Imports | Equal | Accepted | No |

The objection to `689a70a` is settled: the check now counts only blocks under read errors. Another model found that change, and the one that makes W70's test pass, stricter than before.

### Changes to tests and checkers for the log and its quorum

A model that wrote none of them reviewed the changes to existing tests and checkers from `7d04cb7` to `943444fc`. It read the diffs, and compared the
names of the tests at both ends. Only five promises of the records may change:

1. A change without a write quorum is saved, but not confirmed.
2. A running box that is cut off does not wait for the outage to end.
3. A box that is not current 60 s after its start answers, and says so.
4. Time orders concurrent edits, and names outlive their author's revocation.
5. This release does not speak the protocol of earlier ones.

**Repaired.** Each restored test passes, so none of these had hidden a fault of the product.

| Commit | What had become weaker | Repair |
| --- | --- | --- |
| `26172b4e` | A restarted box that said "not current" could insert a replaced text at once, without any link fault. A product that never read the quorum would have passed for a minute after each start | Such a box must have the edit, whatever it says, unless a link fault has separated it since the confirmation. The rest of the commit is stricter |
| `e93b137c` | After seed 27 failed, the fuzzer accepted the text in effect of one change beside the staged text of another, in every history | Only after an unconfirmed change, which is the case that the commit describes |
| `28d1af77` | The fuzzer required only three disks of a revocation or closure, although promise 1 covers them | Also a write quorum, or all other quorum members |
| `e3aeb6c0` | The edit before a revocation beside a slow group was only appended, and got a head start of 2 s | It is confirmed again, without the delay |
| `5f06a9a6` | Five concurrent requests on a slow link became sequential | Concurrent again |
| `ff8a9aff` | The limit of 17 segments was doubled, which the message omits | 17 again |
| None | Texts now travel compressed. That shrank the repeated words of five tests from 20 KB or more to about one packet: a far reader, a constant latency, two boxes with one key, a long name of another disk, and a joiner on a slow link | Random texts of the former sizes. The joiner's test had failed, and `29803424` repaired it |

**Objections that remain.**

| Commit | Objection |
| --- | --- |
| `28d1af77` | During a reconfiguration the fuzzer accepts a write quorum of either set, where the product promises both. Only `quorum_sets.rs` and the model checker test that rule. Otherwise the commit is stricter |
| `e93b137c` | The behavior behind it stays: an unconfirmed publication can take half effect, ending a confirmed staging without replacing the text. 0.7.0 had one record for both. It is now listed as P110 |
| `a6cd35be` | `backup_of_a_blank_disk_undoes_no_withdrawal_that_was_unreachable` lost its assertion that the withdrawn name stays unlisted during the partition, and checks only the state after it. Pending names are deleted, but none of the five promises names this, and the message omits it |
| `d1cd17b7` | `repeated_pauses_do_not_prolong_a_request` lost its lower limit, so it also passes if no pause is noticed. In the test of stalled neighbors, the holders may now find the box by themselves |
| `b298f5ae` | A fault test that passed in 0.7.0 is now an ignored expected failure (P115): after a power cut, most of 600 simultaneous requests wait 60 s instead of under 30 s. Its scenario and limit are unchanged, and the bug is listed. It is a regression that none of the five promises allows |
| `943444fc` | A fault test that passed in 0.7.0 failed at 19.75 s of 18 s. Its 2 % loss was then removed, and the case with loss got 30 s. That changes a workload and a limit to make a test pass, outside the five promises. The product's promise of 30 s is still asserted, and the old comment did leave the rest to retransmissions. But that the link lost the request is inferred, not shown, and no run over several seeds compares both releases, so a slower start is not excluded |
| `50183df5` | After it failed, the upgrade's count of idle packets is repeated until one window passes. The limit per window stays, but traffic that recurs in some windows only now passes |
| `32d9c09e` | Two cases of the link estimate that passed in 0.7.0 are now an expected failure (P102). Their limit is unchanged and the bug is listed, but why the estimate changed is untraced |
| `c930b3f6` | After P81's test failed, its limit of 2 s was dropped for every box that ends up with the edit. The design allows a wait for the text, but the test can no longer tell that from a slow read. Filling the set in the other test follows promise 1 |
| `3165605d` | W25 and S27 leave the list of known issues although neither is fixed. Their expected failures remain, and the threat model has them |
| `cbf1e3e1`, `8f1ae1d6`, `41ac4adb`, `f8fea347`, `73dd2266`, `00cb5af1`, `874b982b`, `f5fe9111` | Form: they change or delete tests without saying so. `cbf1e3e1` drops the counts of boxes from two assertions, and merges two kinds of refusal. `8f1ae1d6` switched off all tests of names until `a6cd35be`, and deletes the test that the quorum's error names `kvmesh status --building`. The other changes follow an API, a deleted mechanism or promise 5 |

**Accepted.**

| Commit | Change | Strictness | Reason |
| --- | --- | --- | --- |
| `d1cd17b7`, `4480400d`, `174bc2a9` | Edits need a write quorum, so more boxes hold them, and small meshes grow. Requests assert `Current`, `NotCurrent` or `Refused`. P81, P89 and P95 must pass | Stricter in the response; weaker where one distant box outside the quorum has the edit, and for isolated boxes of sparse groups | Promises 1 to 3. P81's test now requires a marked answer, not the edit: that bug is closed by promise 2. `4480400d` restores the confirmations that the port had dropped |
| `a6cd35be` | The scenarios of names run on the log, and L40's two expected failures pass | Equal or stricter | Promises 1 and 4. Every removed name has a successor. The disjoint quorums run with and without a set |
| `ff8a9aff`, `cfc5ae96`, `be3c7fda`, `e3aeb6c0` | Histories move to kvmesh-log. Halves of six save without confirming. Refusals become successes where the computer's replica supplies the edit | Equal | Promises 1 and 4, and deleted mechanisms: digest lists, skipped versions, the list of seen revisions, the joint revocation of unchecked labels |
| `72e6f1ff`, `117b0437` | L39's test merges both meshes. Three new cards confirm an edit that four tests had expected to be refused | Stricter; weaker | Promise 4 removes the loss that the refusal prevented. Only the test with one card checks the merge |
| `5f06a9a6` | At 70 % loss the text may already have arrived, and a new test's window moves by 2 s | Equal | The slow uplink still asserts that precondition |
| `518b4b54` | The count of gossip begins after 300 s instead of 120 s | Equal | It had charged each box's first quorum read to the records. The test injects no fault, and its limits stay |
| `2953d747` | The lab's prompts select templates, and the checks of starvation exclude the wait for one | Stricter | No earlier prompt could wait, and `26172b4e` shortens the exclusion |
| `7c690e69`, `808eafd9`, `d46144ad` | More required checks, a list of kept names applies at once, and a naming on each fixture | Stricter | The second had asserted a wrong answer |
| `9c2520c3` | The probes of a new set report boxes whose cards fail | Equal | The product now avoids such boxes, so the test could not reach its scenario. Faults and assertions stay |
| `9e568433`, `6148da3a` | The schema audit fails on a missing key or a wrong constant. The grammar's fuzzer lets the quotes around a number be omitted | Stricter; weaker | The number must be equal. The fuzzer does not check that the schema asked for one |
| `347a8c34` | After it failed, the edit from one distant quorum member may arrive 8 s after the marked response, not with it | Weaker | Promise 2 limits the wait to 2 s. 0.7.0's form of this test required the new text in the response |
| `4fdb0d1c` | The list of known issues also finds expected failures among the unit tests | Equal | Each must still have `should_panic` |
| `c1b4a0c3`, `ecb348ee`, `fbb5ad98` | The mocks of 0.4.0 and 0.6.0 leave | Weaker | Promise 5 |
| `ef6b1bde`, `6839db76` | Four guard files of the new fixture are exempt from the corruption check | Equal | No earlier fixture's file is exempt by them, and nothing reads their content |
| `81cd2a33`, `f756f0f1`, `7399ff1b` | Tests that relied on W74, W75 or a refused port | Equal | They asserted the bugs |
| `ece601d4`, `ad48a10c`, `df8b3270`, `0a6af010`, `d96c2794`, `3573c0ab`, `5d1b2017` | Rates, sizes, names and addresses follow the product | Equal | No limit changes |

Not read: `c82cfed4`, `ee3d6f09` and `2f27c12b`, which change the tests of the output's grammar; new tests, apart from the replacements below; and most of
the move of bench/ (`3709ff8a`). Of the former test-mixed-mesh.sh, only the assertions were read. No test was run with a bug injected.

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

The stale answer was fixed after the audit: a box that has a witness now waits up to 60 s for its first sync. Why 10 of 64 old disks
(13 of 86 with 0.3.0) took 10 to 33 s after a kill of the whole mesh is still unknown.

## Reproductions that the log makes impossible

| Case | Why | Replacement |
| --- | --- | --- |
| `records/rollback_not_repeatable` | Its proxy waits for the field `records_hex` of a route that is gone, so the run is invalid | `interrupted_rollback_to_the_oldest_text_can_be_repeated` and `rollback_that_is_interrupted_after_its_confirmation_can_be_repeated` |
| `operator/unequal_concurrent_edits` | It passes only because half of six boxes refuses the edit, and nothing is changed | `edits_of_two_computers_are_both_shown_and_either_can_be_restored`, and for unequal histories `losing_edit_stays_stored_and_flagged_until_an_edit_has_seen_it` |
| `records/no_quorum_among_running_boxes` | Promise 1: ten running boxes of 202 are no quorum | `recovery_replaces_a_lost_quorum_and_returning_members_follow` and `lost_quorum_is_reported_and_recovered_from_the_replica`. `change_finds_the_few_running_boxes_of_a_large_mesh` keeps the search, while no set is named |
| `network/edit_during_outage` | With 30 of 60 boxes off, its edit often lacks a write quorum | `box_whose_neighbors_and_predecessors_are_off_gets_an_edit`, with the same limit of 60 s, but at most 18 boxes off |
| `freshness/unlisted_holder_ends_wait` | Its edit is confirmed while three of five boxes are off | `boxes_that_missed_a_join_and_an_edit_wait_for_the_holders`: two of seven are off, and the holders are 25 s late as before |
| `freshness/restored_holder_ends_wait` | Its edit is confirmed while three of six boxes are off | `holder_with_a_restored_card_does_not_end_the_wait`: two are off, and the restored holder runs beside them |
| `upgrade/mixed_mesh_404` | Promise 5: no old box takes part in a publication | `request_finds_a_confirmed_publication_of_a_series_before_its_batch`, and packaging/tests/test-mixed-mesh.sh for the answers during an upgrade. Weaker: that script has eight boxes, not 202 |
| `upgrade/mixed_mesh_loses_history` | Promise 5: no old box confirms an edit | packaging/tests/test-mixed-mesh.sh, which checks every revision on every box and a rollback, and `partitions_and_old_disks_converge_on_every_confirmed_edit` for a lost card |

The review above accepts these pairs: each replacement keeps the fault, and asserts the text or the wait. `upgrade/naming_after_upgrade` and
`upgrade/name_overwritten_after_upgrade` stay possible, because three boxes confirm a name while no set is named. The review ran none of these scripts.

## Tests of the grammar that never substitutes

A model that had written none of them reviewed c82cfed4, ee3d6f09 and the deletions in 2f27c12b.

| Change | Verdict |
| --- | --- |
| `dialects` and `process` ask the validator, not the grammar, to refuse a value | Kept, and as strict as the promise allows. Closed objects are still asserted on the grammar |
| The random models follow enums, and the real model's JSON has another question | Accepted. The old inputs are now errors by design, and `11.7 million` is a case of its own |
| Limits on nodes and references, and the killed grammar process | The mechanisms are gone, and the same inputs must be answered |
| Key order, the started call and the undeclared argument | Kept with the new promise. The last is `test_undeclared_argument_passes_unless_it_is_forbidden` |
| The unit tests of `schema_defaults.rs` | Their behavior is asserted in `process` and `substitution`. They were deleted with the code, not in a commit of their own |
| The unit tests of `schema_size.rs` | **Three scenarios were lost:** the binary tree of references, the long constant beside unions, and the product of properties. `schemas_that_multiply_pass_a_valid_answer` restores them |
| The schema audit accepts "does not fit" | **Too weak:** it passed a grammar that enforces nothing. A violation of `required` or `enum` in an ordinary schema fails it again |

The same model found [W85](bugs/W85-quoted-number-replaced.md) and [H47](bugs/H47-unbounded-prefix-check.md), and fixed [W86](bugs/W86-optional-argument-invented.md).
`fuzz/run` did not link, because it instrumented the build scripts. The target `grammar` then passed 62,605 inputs in 2 minutes.

After the objection to `943444fc`, its original test is back as the expected failure of [P116](bugs/P116-lost-first-request-to-a-distant-neighbor.md).

## Tests changed with zones, the backend, the codec and the airtime budget

A model that had written none of them read these commits. It ran only the test whose figure it gives.

| Commits | Verdict |
| --- | --- |
| `ccc987c2`, `080b39e2`, `0c3ec282`, `a7872da5` | **Stricter,** or new checks |
| `9f85de38`, `e9a874c8`, `e98e4976`, `ea3aedff`, `49ab1d60`, `d06bed8b` | Kept. They follow an interface, a setup or a stored digest |
| `1956defe` | Accepted, with the same limit. P92's scenario is no longer run for a model on llama.cpp's backend, which reuses no answers |
| `9e364b02` | Accepted. That test no longer compares sampled free strings of a JSON answer |
| `f8068030` | Accepted: old state must be refused, because the fingerprint has changed. The coded state's bound goes from an eighth of `f16` to a third of 8 bits, which allows about 40 % more. The real model's `q8` case is gone |
| `655c8a7e`, `b1e78b64` | Accepted. One zone is checked as before. The exemption for a text that no node has applies only to entries between zones |
| `49c0804c` | Accepted: lookups search a stale summary, and the limits are the same. No check bounds how long a catalog keeps one |
| `9f580938` | The promise has changed, but **the test is loose:** it measures 2.6 % against 10 %, so three times the traffic would pass. P7's row also covered publications without faults, which the limit of 250 packets/s still includes |

`4cb0d6a8` changed `test_small_machine.py`, and `cc4fe24d` the setup of `zones.rs`, outside a commit of their own. The first is stricter, with 427 MB instead of 512, and the second follows an interface.
Another model read that reviewer's own three changes. `fa543448` only follows the messages. `ac6d81e2` removes a way to pass by chance.
`0704ec35` is accepted, but weaker in one respect: a peer that sent the first packet is ignored even if box 10 probes it afterwards.

The audit took the documented error event of a stopping box for a framing error and for answer text. The model that found this proposed the change: the event now counts as the request's error, which passes only if the box was stopped.

Fuzz seeds 40000 to 41499 ran on `06d8f986`, and four failed. 40172 and 41421 have late catalogs, by up to 113 s, and pass after `af365639`, perhaps only by their timing. 40636 still has a prompt that is 1.3 s late. None is traced.
40116 was the checker's error. A power cut 0.3 s after an unconfirmed publication left its entry on every node, and its text on none. A later staging was confirmed and survived, but the checker also expected that text in effect.
It now expects exactly the previous text, and only if the edit is unconfirmed and no member holds it whole. The first attempt assumed that the entry was lost, and the seed still failed.

## Tests changed from `b1b3737d` to `e5087d37`

A model that had written none of them read these commits, and five earlier ones that had no review.

| Commit | Change | Verdict |
| --- | --- | --- |
| `21ca3f0c`, `a985b2dd` | The cases of S29 and P116 must pass | **Stricter.** Their bodies are unchanged |
| `b1b3737d` | A box's packets to its own address do not count as a member that it has asked | Accepted. They could hide a member that was not asked |
| `8da637ed` | A large mesh begins no read without a request in its first minute | Accepted. The tolerance of 20 is the same, and the first minute is asserted exactly |
| `06d8f986` | Damage to `state/handshakes` need not be detected | Accepted. No source file names it any more |
| `720ef41f` | The package tests keep SmolLM2-135M | Equal. No package test therefore runs the default model |
| `5afdf4b3` | After a failure, the prompt names the missing tool | Accepted. It injects no fault, and the assertions are the same. The old prompt no longer produced a call |
| `672f50cc` | Several copies of the fixture are damaged at once | Accepted. Any panic counts as a detection, so a timeout under load could pass a file, as before |
| `72a972ba` | An error event is the request's error | Accepted. The text before it is still compared, and a box that was not stopped still fails. Events after it are not read |
| `a60abee7` | The simulator saves credentials on the zone's clock | Accepted. It changes only the setup |
| `e351ecc2` | Two mutants follow the sync protocol | **Objected.** Their patterns match, but `audit mutants` does not compile: another mutant names `Topic::Template`, which is gone. The mutants of confirmations change only the records' code, so none tests the log's |

The scenarios `merge` and `catch-up` of `audit features` expected three of six boxes to confirm an edit. `merge` keeps its halves, whose edits must now exit with 3 and still merge, with the latest in effect also for two computers.
It adds changing majorities, after which one copy of the last confirmed edit remains. `catch-up` stops two boxes instead of three. `collusion` failed in its setup, on a missing directory.
Another model read these replacements, the fuzzer's correction and the audit's power losses (`61d31de5`, `738ce3b8`, `b6342f57`, `fd54ffb5`). It accepted all four, and found `738ce3b8` and `fd54ffb5` stricter.

`cf5331a6` settles the objection to `e351ecc2`, and adds three mutants of the log. Those and three older ones were each reported in at least 3 of 12 seeds. The other mutants compiled, and were not run.

## Tests changed after `e5087d37`

A model that had written none of them read these commits, and every other that removes a line of a test or checker. It ran none with a bug injected.

| Commit | Change | Verdict |
| --- | --- | --- |
| `7230ab72` | Closures are entries | Accepted. The fuzzer and S3's test are stricter. **Two workloads shrank with the format:** the slow joiner's closure has three chunks instead of ten, and the closure during peer sampling one instead of two. The property test no longer signs its closures |
| `c47a37a8` | The test of a large cache reads the holder's own summaries | Accepted. With a third box's stale summary, the old form would have passed without any verification |
| `158c4d8b` | A mass restart has a limit of packets again | **Stricter.** It answers the objection to `9f580938` |
| `b894c7c0` | Longer contexts with 1 GB | Accepted. It follows a measurement, and gains the default model |
| `2ec634da`, `756a5ff9`, `70abfc69` | A further engine, kernel or field | **Stricter** |
| `de13ac5c` | New digests of calibrations | Accepted. Those of uncoded state are unchanged |
| `09141157`, `9903c2ba` | The guide uses a rollout, and a report has a further field | Accepted. The guide no longer shows a mesh with two models |
| `8312b94f` | The fetch buffer is measured by the holder's uploads | Accepted. A prompt's total no longer bounds the buffer. The first range is narrower, and the second equal |
| `b26f8d8e` | Staged files count towards a full cache, and are not probed | Accepted, and weaker by those files, which are within the budget. A new test requires a violation once the file is gone. The audit still counts a staged file that a power loss has removed |
| `718d1afb`, `255c4bf8` | The daily limit of writes is 940 MB instead of 900 | Accepted as a change of the product, which the manual states. The soak's 1 GB stays. `718d1afb` also widens the times of a new test's power cut, without saying so |
| `ab7bb051`, `371ef256`, `7db46513` | S3, P7 and P147 leave the known issues | **Stricter.** Their cases are unchanged, and must pass. In form, the last two are not commits of their own |
| `9aac909a`, `e62b1329`, `02193b89`, and the series of rollouts and staged files | Interfaces, imports, and tests that the same series had added | Equal |
| `204c96b8` | The lab allows the waits for a template and a profile, and the 503 of a cut-off box | **Objected in part.** The manual states all three. But a later prompt is also excused for an earlier one's wait, although on real processes it took under 0.1 s beside a waiting request. The 503 is accepted even if the box has the template |
| `1dfa3b45`, `9e5e09e7` | Two tests that passed without their mechanism | **Stricter.** The first repairs `255c4bf8`, whose second bound this review had missed |
| `283a937c` | Tools are compared up to the order within `enum` and `required` | Accepted as P204's change of the product. The comparison now uses the product's own canonical form |
| `6e5bd4b3`, `14210901` | New digests, and a test leaves with the mechanism that the same series had added | Accepted |

The reviewer's own further changes were read and accepted by another model:

| Commit | Change |
| --- | --- |
| `9bd6632b` | The audit crashed on an encrypted file that its own fault had truncated |
| `b9d2ba88` | A wiped box that reaches no member must answer 503, not 404. A run had failed on the 503 of a revoked box |
| `e50610bd` | After `7230ab72`, the fuzzer required a closure in every zone, and estate seeds 20, 23 and 26 failed |

Another model read `8b49cd8c`: P7's case now covers three workloads, which is stricter. That commit also exempted stampedes from the guarantee's sentence; the exemption is reverted, and the known issue states the miss.

## Tests changed after `cc81a242`

A model that had written none of them read these commits. It ran none with a bug injected. [Its check of the promises](check-of-a-site.md) is separate.

| Commit | Change | Verdict |
| --- | --- | --- |
| `50203302`, `76d5c401`, `0e283f1e` | An optional result, a panic of the fuzzer, and a wait for a unit | Equal. The assertions are the same |
| `62cc53b4` | The lab excuses a withheld answer's engine time, and the 503 of a box that lost its texts and has fewer than two peers | **Objected in part:** in a zone of two, that excuse never ended. `694dbbde` repairs it |
| `694dbbde` | Only a prompt's own wait for a template counts, and a 503 only without the template | **Stricter,** and settles the objection to `204c96b8`. Wider for a box that has yet to join |
| `b3036c53` | A withheld answer that preempts a prompt counts too | Accepted. Its engine time bounds the excuse, but any suspension after its arrival counts as its preemption |
| `b1300f11` | A revocation that only the revoked box has is ignored | Accepted. It also excuses less |
| `ede49894` | A damaged file that a power cut restored counts towards a full cache | Accepted. Its test requires the violation without the file, and after its removal |
| `e7e10e2a` | A stop excuses an eviction while writes follow at most 2 s apart | Accepted, and weaker: unrelated writes also extend the 5 s, up to 30 s |
| `acd8eaa4` | An unconfirmed concurrent staging with a higher version may stay staged | Accepted. The text in effect is checked as before |
| `f06051a8` | A revoked box may wait for one quorum read | Accepted. It is cut off, and the manual gives such a box that wait |
| `8009c02e` | P115's test must pass | **Stricter,** but it is ignored by default. The manual now has the remaining wait |
| `dd8916b8` | H21's test measures the memory of published texts | Accepted: the old one copied no text. It no longer enforces a limit, and omits the row's second cause, schemas |
| `1b154aad`, `e1dc00ab`, `587caf96` | A further workload, a test that now needs its fix, and a tool with an open enum | **Stricter** |
| `5750de45` | Such a tool's parameters keep their order | Accepted. It follows the product, with an exact text as before |
| `47f489ef` | P43's case is shifted by 13 ms, so that it fails | Accepted. The former case stays a regression |

Another model read the reviewer's own changes. It accepted `16e3290e` (zones in the audit's mesh), `2314933b` (H44's test) and `d6b4f7d0` (a revoked box's 503).
It objected that `ab32fa87` excused every removal on a name's author. `274bfa65` excuses only two blocks of a name's shape for each withdrawal, and had no second review.

## Output, models, and the upgrade from 0.8.0

- **e63ae6b7: accepted.** Cases that expected a substitution now expect the model's value or an error, and the audit allows no choice in a call. The rule requires that, but four checks are narrower:
  - Pydantic's schemas are checked only up to `{`.
  - SmolLM2's required call became a named one, without a check of its arguments.
  - The suspension test no longer passes through an object's keys or arguments.
  - The random model needs 2,000 seeds instead of 200 for 50 valid answers.
- **`clients/tool_integer_rounded` with granite-4.0-350m-Q5_0 replaces its run with SmolLM2: as strict.** The script is unchanged. With either model, it shows the rounded number in 0.4.0, 0.5.0 and 0.6.0. With granite, 0.8.0 and the new code pass.
- **c7a9056b, be826d57: accepted.** They add checks. The recorder omits `is_template_current`, which no earlier fixture has.
- **b93b7c7e: as strict.** Every line of `test-mixed-mesh.sh` remains there or in `two-releases.sh`. It passed from 0.7.0, and `test-rolling-upgrade.sh` from 0.8.0, once each. The latter mostly checks convergence, and takes expected answers from another box. No old program withdraws a new one's name. CI runs neither.

An independent test compared 23 requests with tools and 27 with formats with raw completions, and sent 40 scripted outputs in four token sizes. It found W860 and W861. Twelve zero-filled ranges found W862. All three are fixed.
Of trl's 118 published chat templates, 111 have 0.8.0's prompt lengths in five chats. Three of OLMo 3 lose their empty tool section, and four that rejected those chats are refused at the start.
Gemma 3 270M passes the checks of zeros and precision, but that base model needs a template added. Qwen's weights and llama.cpp's templates were unavailable.

## Currency and the quorum

| Test change | Verdict |
| --- | --- |
| `84a15269` | As strict. It adds sets and a first request. Its helper accepts an unconfirmed name only if all of fewer than three boxes have it, without a set |
| `4a873aa7`, `14b9b2cc`, `c0d58bd1` | Stricter |
| `dcaa3af5` | Changes an expected line of the guide without saying so. The value is right |
| `a27d0ba2` | `restored_card_in_a_set_of_three_hides_no_confirmed_edit` replaces `quorum/set_of_three_misses_edit`. As strict, but simulated; accepting a refusal is legitimate |

No argument in [What remains](quorum-evidence.md#what-remains) proves that its bug has no fix. Their pairs of histories are indistinguishable, but flagging an answer refuses nothing.

| Argument | Verdict | Fix left to try |
| --- | --- | --- |
| Handover by two (W870) | A trade-off. A revocation takes this risk too, which the journal omits | Two of three end waits, and only three make a box current |
| First set (W871) | A trade-off. Boxes that are off suffice | Without a set, names exit with 3 |
| W404 | Holds for an isolated former set, but not with working links (W872) | A started member asks two other boxes before it counts for others |
| L26 | Holds for the confirmation, but not for the loss. A computer used before the recovery gets no notice (L873) | Members accept operator-signed entries from revoked boxes |
| Set of one | Holds, unless a single box is never current | None |

The history checker found no violation with `blank_join_addresses` (two seeds, 21,041 checks; 0.8.0 has 70 violations with one), or with all default faults during an upgrade from 0.8.0 (9,722 checks). Fourteen cases passed once each.
Buildings of two and four without a set, and sets of three with a dead member, were upgraded without a wrong answer.
Real processes show W870 to W872 and L873, each in at least three runs. L400's fix causes P874: `quorum update` shrinks the set to two if the spare box's invitation is open. P770 was only read, and zones were not tested.

## Commands and departed authors

| Change | Verdict |
| --- | --- |
| a2ddbbdf | As strict. The publication's second entry (fdcb04c6) changed which chunks the link drops. The text crosses within 60 s in 1 of 30 seeds with or without it, so the precondition held by chance. At 5 kbit/s it takes at least 104 s. See [the trace](asserted-values.md) |
| 59f47087 | As strict. Both tests relied on the bug W543, and keep their assertions |
| 5f5daba6 | Stricter. It fails without a merge's second pass |
| `quorum/repeated_revocation_loses_names`, replaced under that name | Stricter, because it also rejects an answer that is not current. Fails on 0.8.0, and passes now |
| `commands/interrupted_rollback_undone`, replaced under that name | The first replacement was rejected: it watched only the new file, and passed on 0.8.0. The second watches both, and is invalid if it sees no entry. Of three runs, all fail on 0.8.0 and pass now. Its own reviewer wrote it |

L505's argument holds while the releases share no protocol: 0.7.0 does delete the withdrawal from flash. The case still fails, and the warning appears.

An independent test mixed boxes and programs of 0.8.0 with the new ones:

- 384 random template commands from two computers were compared with a mesh of 0.8.0. One harmless difference ended three of five runs: the rollback of a staging makes its box a signer of the text in effect.
- The new program correctly repeated a rollback, a publication, a revocation and a rollout that 0.8.0 had left unconfirmed, with their box returning or dead.
- W743's fix held for a template, a client profile and a rollout. Revocations by either program, a readmission, and edits of templates from 0.7.0 passed.

It found that P587's fix revived removed and withdrawn names ([W910](bugs/W910-readmission-revives-ended-name.md)). 7acc3dcc fixes that, without a second review. H567, H741, W744, W780, S584, P590, P593, P610, P703, L501, L502, W544 and W545 were only read.

## The catch-up, and names across a key replacement

No commit of this group changes an earlier release's test, and no reproduction was replaced.

| Commit | Change | Verdict |
| --- | --- | --- |
| 32209ec6 | Before its commit, the new catch-up test's limit gained the radio's 0.2 ms per frame, after a narrow miss | **Looser, by 8.5%.** The result is 31.5 s, and the limit rose from 31.3 to 34.0 s. That overhead is real airtime, counted for the fewest possible frames, so the limit is sound against regressions: 0.8.0 needs 1,430 s. But it was chosen after the result, on one seed. The catch-up takes 2.01 times its bare bytes' time, and must not be called within twice that. The journal gives both ratios |
| 88c790f3 | The test of imported entries gains a closure, five lost pages and two seeds | Stricter, with the same limit |

**Catch-up,** on real processes at 4 Mbps and 50 ms. Eleven joins had 640 or 1,840 edits, up to 30% loss, and 0.8.0 on neither side or one. In four, three members were killed in turn. Every box was current within 31 s, and none of 132 answers was wrong.

**Key replacement.** Five meshes, four of them half 0.8.0, replaced their key twice, with restored cards, repeated names and checkpoints. No name was lost or revived. Directed cases found:

- **L920,** caused by W745's fix: an outdated box ended a readmitted box's names. Fixed.
- **S921,** caused by L746's fix: withdrawn texts stayed on every box. Fixed for names that return.
- **L922,** open and not new: the names of a dead box that was never revoked reach no `former-names/`.

The tester wrote both fixes, which had no further review. New tests cover the refusal of a copy to a non-author, and a name beyond its author's space. The export passed on real processes, as the control of `commands/dead_box_name_lost_after_key_change`.

Not run: multi-hop links, many joins at once, a building's full 24 MiB, and the deletion after 30 days.

## Waits for a current template (W702, W700, W78, P81, H566, W850, W851, P852)

Commits 633454ca, 5962416e, 5d9accac and acc65469 only add tests. They change no existing test or checker, and replace no reproduction.

633454ca weakens one statement of the manual: with sharing off, an unknown name can get a 503 in a mesh without a fault (P941). The 404 for a confirmed template that it removes was worse.

ee7ede6a ("Change test:", another group) is as strict: the same assertion, with a new prompt for `response_format` on `/v1/completions` only. It avoids a 400 that the manual documents, for a forced value whose words the prompt lacks. This test does not assert that 400. Both cases pass.

An independent test ran real processes:

- **Cases.** `log/sharing_off_confirmed_name_404`, `log/sharing_off_outage_404`, `log/suspended_box_stays_current`, `log/restart_renews_lost_text_wait` and `quorum/base_name_template_not_awaited` passed, once or twice each.
- **Privacy.** A box with sharing off sent 36 and 31 packets in 50 s without requests, and 31 and 36 with about 340. Its reads stayed 8 to 10 s apart.
- **Idle traffic.** Among 20 boxes, four with sharing off sent 0.8 packets/s each instead of 0.1, and the mesh 14.3 instead of 10.5. Without a quorum they sent up to 2.9. They wrote nothing to the card. Large meshes and 802.11s were not measured.
- **Mixed with 0.8.0.** Among eight boxes, 12 of 12 unknown names got a 404 within 10 s, also with two boxes dead, and 6 of 6 new templates were found.
- **The default model name.** After a restart, pause or outage, with sharing on and off, also among boxes of 0.8.0, no answer without a template took over 1.9 s, and each event delayed one request per box. After a 70 s outage, a request for a template was current within 1.1 s with sharing on.

It found P940, a second wait for a template with the default name (fixed in 1d753d8b), and P941, which is open. P81, W850 and W851 were only read.

## Zones and gateways

| Change | Verdict |
| --- | --- |
| 2553743d | As strict: `Site::start` runs the same commands in the same order |
| 4a18ea11 | Stricter: it adds a test, and the existing one keeps its seeds, random streams and checks |
| 4cec59a1, the fuzzer's check of removed zones, narrowed before its first commit | Accepted. A zone that cannot know of its removal cannot refuse an edit, so the former check was unsatisfiable. Seeds 0 to 239 had four such deliveries between two zones. None was of a confirmed edit, or of one whose command knew of the receiver's removal. The exemption is wider than necessary: it also skips the latter, about 36 times in those seeds. The failing seed was not recorded |

Two cases now return at their first change, which correctly exits with 3, so they no longer test their bugs.

| Case | Replacement |
| --- | --- |
| `zones/link_without_confirmed_edit` (W549) | `zones/restored_zone_linked_without_edit` |
| `zones/new_zone_read_loses_setting` (L511) | `zones/restored_zone_read_loses_setting` |

Each replacement confirms that change between a removal and a restoration of the disconnected zone, and keeps the trigger and the check. Each failed on 0.8.0, passed its control there, and passed three of three runs with the fixes.

The test of the fixes ran on real processes. It covered a box-by-box upgrade with computers of both releases, downgrades, late boxes of 0.8.0, moved and blank gateways, removal and restoration, closure, recovery, imported entries of 0.7.0, concurrent edits, and two runs of `zones/site_history`. It found no loss, wrong answer or split, and three bugs that S411's fix had caused:

- P900, fixed in c7d96202: one gateway of 0.8.0 made commands fail beside an upgraded one.
- P901, open: boxes of 0.8.0 that join once receipts are required can make every edit exit with 3.
- P902, fixed in 02b06653: a false warning of 0.7.0.

Slow radios, large zones and a dishonest gateway were not tested. The fuzzer has no gateway moves, failed radios or blank cards.

## Rollouts

| Commit | Verdict |
| --- | --- |
| 46b9006c, the fixture in `http_server.rs` | As strict. One field, `gate`, replaces `drain`, which no test cancelled. No assertion changed. It lacks a commit of its own, and could not have compiled in one. |
| 8f3d7c04 | As strict. It waits for the start's log line, and the counts are unchanged. |
| a7d677b0 | Stricter by reading. Only the second template now exceeds the context, so checking the longest one no longer passes. |

No reproduction was replaced.

**The random histories can fail.** Of 14 single mutations, 500 histories found nine. Five survived: a switch while the box is not current, a fallback's adoption from an outdated log, a failure reported while the other kind is untried, a missing check of H569 (which has its own test), and a missing pause check that another repeats.
Only 1,484 of 2,000 histories reach the check of final targets. They never delete the own model of a box that runs it, never set a wave time, and have no real files, so they could not find H880, P881 or P883.

**On real processes,** two meshes of five boxes mixed 0.8.0 with the new code through model and config rollouts, a pause and a rollback. The new boxes answered all 573 requests on reused connections, and each fingerprint had one answer. Boxes of 0.8.0 dropped 12 (H571).
Nine boxes were upgraded between waves, during a pause, in an attempt, or by replacing the running program. All reached the target, and the five whose blocks were compared lost none.

The test found five bugs that the fixes had caused: H880 and P881 to P884. 1a87e360 and d5363e1d fix them, and only add tests. Those two commits have had no independent review. Several zones, TLS and the loss of unsynced writes were not tested.

## The box's memory, threads and package

| Commit | Verdict |
| --- | --- |
| e03284ab | As strict: the same equality, from the new estimate |
| 4a901ec6 | As strict. The old test asserted P425's cause. Each limit is still reached; the total grows from 2n + 1 requests to 4n + 1, within the same bytes |
| ab39bcc8, 0e663db3, and 82601703's line in `test-package.sh` | They only add |
| 963f15ea | Stricter: two more stages, the larger model, and no `--force-confold`. Read, not run |
| 3300fb02 | Necessary, but narrower. It checks the budget's 10 MB, not the refusal, which `published_and_staged_texts_have_a_total_limit` covers. No case now shows H21 for a larger library of 0.8.0, which is still loaded whole |

`models/k_quant_memory_check` and `models/hybrid_model_memory_check` are replaced by the same scripts with weight bytes of 1, because W531's check refuses zeros. They are as strict.
On 0.8.0 both still fail, with 1,966 of 1,935 MB and 560 of 427 MB, and their controls pass. Now both are refused for memory, and the Q4_0 control still starts.

**The test of the fixes** found two bugs that they had caused:

- W890, fixed in 5ba230ab: an edit during tokenization moved a prompt's tools, which changed 94 of 1,415 answers. Afterwards none of 5,822 changed.
- P891: in a library of over 6 MiB, a removal or a shortening edit cannot be rolled back.

Without a find, it covered 69 edits under load for outdated versions, 53 withdrawals during tokenization, and nine of the original cases.
Three configurations, each at its longest accepted context, survived a minute of full contexts and oversized prompts under an enforced 427 MB, with at most 387 MB.
Of 11 configurations that 0.8.0 starts, three are now refused and one gets a shorter context; 93cd4066 completes the upgrade step.

## The testers' own repairs

| Commit | Verdict |
| --- | --- |
| 8f37278a | Stricter for calls. The sentence's case for formats has moved to a new test. The audit's checker still accepts any "Yes, ..." in a format, as before |
| b871719d | Stricter: one accepted case is now refused, three refusals are new, and padding still passes |
| 1d03ca62 | Necessary, with the same answer. It drops the guarantee that a root ends at "No,", which W931 has traded away (P961). The root's assertion in `qualified_sentence_is_no_boolean` has no newline either, so it would hold for any sentence; the real model confirms that refusal |
| 302d6737 | Stricter: every ID needs a row, a case and a journal file. H21's case must now pass, and does, with 9.5 of 10 MB. Only P891's row mentions larger libraries, and its case measures no memory |

`commands/interrupted_rollback_undone` is replaced under that name, and is as strict: the same signal, attempts and assertion, with both journal files and one more precondition. It failed on 0.8.0 in three of three runs, and passes now in two of two. No command is now interrupted after its entry's removal without a result; the control interrupts 40 of 40, and passes.

**The test of the fixes** found no repair that is worse than its bug, and four remainders:

- W962: the file's last, partial sector escapes W934's check, and changed two of three answers.
- W963: "Mohm" still becomes "mohm".
- P961: with W931's fix, 5 of 16 plain questions with a boolean root get a 400, instead of 2.
- P960: with P883's fix, a rollout that repeats the state format ignores `--wave-time`, as in 0.8.0.

The cases of H880, P881 to P884, P608, W910, W860 to W862, W890, P900, P940, L920 and S921 passed once each. Ten other zero-filled sectors were refused, and 19 prompts tested the conversions on the default model. A readmitted author's naming and withdrawal outlasted a restart of every box. W933 was only read.

## The fixes of L26, L873, L922, L51, W871, L458 and P874

| Commit | Verdict |
| --- | --- |
| 266afaf9 | Necessary, and slightly weaker. Fixtures accept an unconfirmed name only without a set, but the server's fixture then computes the name itself, and the node's counts no copies. The page's test and the audit still require confirmations. `quorum/first_set_misses_withdrawal` keeps its name and its assertion |
| 9a2ba884 | Weaker than needed: it excused a first summary at any time after a start, even after a long partition. 41a2d7fc limits that to 60 s, and has had no second review. Seed 104384 was not rerun |
| 536823de | It only adds expected failures. L31's is a case that its proof does not cover |

**The five arguments.** L39, L270 and L401 are proofs that no rule is right in every history. L31's holds only for a former mesh with a box of 0.8.0, and L52's only until a box has read the quorum. 087e40a3 names the fixes that are left to try.

**The test of the fixes** found:

- L1050, fixed in 6240b0e2: members did not pull the edit of a revoked set of two.
- P1051: P874's fix seats a box of an open invitation, which then blocks writes while the whole roster runs.
- `quorum/update_shrinks_set_to_two` fails again, with its control, because W870's fix flags a restarted member of three.

Without a find, it covered new buildings of one, two, three and five boxes, a new zone, a mesh with 0.8.0, and `kvmesh-lab up`: each confirms names after its closure. Members adopted a staged text, a removal, a rollback and a rollout of settings, and kept their own later edit.
A box that moved to another building exported nothing in four runs. Revoked boxes, also of 0.8.0, stored no later text in two runs. Three of them cost 3 to 6 more packets per second.
L51 and L458 were only read, as were pulls across zones.

## The replacement of P874's script, and the limit in `revoked_contact`

| Change | Verdict |
| --- | --- |
| 20c5465c (`quorum/update_shrinks_set_to_two`) | As strict for P874. It starts the replaced box instead of restarting a member, and needs the same read quorum. On 6e0bb47a it shows the set of two in 2 of 2 runs, and its control passes. On 41a2d7fc both pass. It no longer covers a restarted member, which W870's fix flags in a set of three. P1051's fix restores that, and its simulated test asserts it |
| 41a2d7fc | Stricter than before: it only adds a condition to an exception, and its new assertion (a summary 100 s after the start) fails without that. The 11.2 s of seed 104384 stay excused. The 60 s are a margin over the gate's 10 s, so a first summary that was sent late within them still passes, and no assertion is near the limit. This review only read the code |

P1051's fix changes one expected set in `one_box_of_an_open_invitation_replaces_the_silent_member_of_three`, in 35245edd, which has had no second review.

## Expiry of currency, reads of two members of three, and polls with sharing off

| Commit | Verdict |
| --- | --- |
| 6dbca53d | As strict. Existing scenarios turn the new rule off, and the new one finds the history under its weakening. The model takes every other log as verified, so it does not check how a log becomes so |
| d4c2bbf0 | As strict: only an argument is added |
| cab97c6b | As strict: a row for an existing expected failure. That failure shows W1040 only in the model |
| 20ed36bb | Stricter: an expected failure must now pass. It is ignored by default, and was not run for this review |
| 15a367b2 | Not marked as a change of a test. It alters only the setup of a measurement that ba9da9e7 had just added, and no limit |
| 94ffe5b7 | Moves two unchanged scripts to `[fixed]` |

No reproduction was replaced.

The test ran 22 meshes of one to eight processes for 17 minutes each, with 5,162 requests: sharing off, up to three zones, boxes of 0.8.0, upgrades, pauses, dead members and partitions.
No connected mesh with a quorum flagged an answer, apart from W870's stated cost. Four cut-off groups flagged theirs within 15 minutes, at a sampling interval of 20 s. The three that kept their zone were current within 7 s of reconnecting.
An upgraded zone that still reached a zone with a box of 0.8.0 did not expire, as W403's file states.
The cases of W870 passed six times, and that of W872 five, twice with slower links. Seven power cuts of a set of three and four outages of one box gave no wrong answer.

It found W1060, which is fixed only in part, W1061, which is fixed, and P1062, which the fix of P941 caused. After `quorum update` had replaced a dead third member, answers stayed flagged for 190 s in one run.
W405, P1041 and P642's backoff were only read. Rollouts were not run.

## The repair path for signatures, and P422, P616 and P617

| Commit | Verdict |
| --- | --- |
| `fee83df1` | Stricter. Both tests lose a path on which the earlier code got the signatures. Assertions and final waits are unchanged |
| `273932f8` | Stricter for W25. P269's case is unchanged and must now pass, but runs only with free routes. It and seed 102972's case passed once under `hwmp` too |
| `499cdabc`, `44c93b85` | They change harnesses outside a "Change test:" commit: a setting that defaults to none, and an extracted function. Neither alters a test |

No reproduction was replaced.

**W25.** The proof holds for unlimited colluders, and so shows that no fetching design is complete. The arithmetic for Freivalds's test is right; at the calibrated 23 ms per token, its factor is 7 instead of 17.
That *two* colluders cannot be stopped affordably is not shown. The third signature was judged by failing tests on the earlier repair path, and never measured on a workload.

**Independent test,** with real processes:

- All eight cases of `catalogs/` passed at `30575d41`.
- Three meshes of ten, half of them 0.8.0, ran 200 s of prompts under kills, pauses, partitions, edits and upgrades. Every answer matched the stand-in's, and every saved copy of a current text was in all catalogs at the last check.
- In other mixed meshes, P614's case passed, and so did resets, switching sharing off and on, and a damaged block. Neighbors of 0.8.0 keep listing a box with sharing off. P612's case still took 31 and 60 s there.
- Reading found no way to serve unsigned state. The threat model omits that a signature's delay shows any member that a box is busy, and that a third verifier learns when a long text's prompt arrived.
- It found [P1070](bugs/P1070-withdrawal-misses-later-verifier.md), which `499cdabc` exposed, and [P1071](bugs/P1071-named-block-unsigned-after-power-cut.md). The finder fixed both in `55ba4eed`, which nobody else has reviewed.

It did not cover hundreds of boxes, packet rates, or the three contacts per lookup.

## The pacing of publications

- **8cb34f31, the lab's publications wait for their slots.** Accepted. No deadline of the checker changes. All count from the submission, as the promises do, and the 600 s for a confirmation remain. A box that is down during the wait still fails the run.
  The wait itself has no timeout, and `submitted_s` is recorded after it. So no workload can fail because a command waits too long, and a slot that never comes would hang the replay. Only `publication_pacing::*` bounds the wait: 10 s for an edit during an import, and 25 s after interrupted commands. Workloads that publish often now do so later, so their figures are not comparable with earlier ones. The fuzzer stays unpaced, so no random fault meets a waiting command.
- **39c2e427** only adds tests, and **6f557294** only adds a workload. No reproduction was replaced.

**Test of the fix,** on real processes:

- Single edits, three each, with 1, 3, 5 and 9 boxes, in two zones, and with a box or a gateway off, took at most 0.2 s longer than before the change. Two silent schedulers add 3 s (P1102, open).
- 27 edits in nine mixtures with 0.8.0 were all confirmed.
- A waiting edit met a removal, a later edit, a restart and a pause of its box, and a pause of the command. Each result matched its exit status. `rollback` and `--when-ready` worked during a backlog.
- A waiting edit undid a later command that asserted the present value (W1100), and waiting publications exceeded the library's 6 MiB (P1101). Both are fixed.

In the simulator, P990 showed in three of three seeds, and now has an expected failure.

Not tested: client profiles, dishonest schedulers, and faults during an import over the pruned tree.

## Preemption of the real engine

**`db91a9b4` (P268's case replaced by a Rust test): not as strict, and undone by `ee12769c`.** The Rust test fails without the fix, but covers only a save that fits the write queue.
The removed case takes the path that the fix exempts, and was 0.53 s late both before and after it. Unrelated commits move that delay to 0.4 s and back, so the restored case has 200 ms per flash operation instead of 168. P268 is open again. `ee12769c` itself has had no second review.

The five cases of P620 to P623 and P92 moved to `[fixed]` in `f4c716ca`, which changes none of their scripts. This test did not rerun them.

**The test of the fixes** used debug builds of `41a2d7fc`, as separate processes in memory cgroups.

- Five random loads sent 427 long and short requests, with seeds, schemas, salts and marked texts, to granite and SmolLM2 on kvmesh's backend, and to a biased SmolLM2 on llama.cpp's (f16, and q8_0 with three threads). One run damaged or deleted 36 block files.
  418 results equalled those of an uninterrupted box. The other 9 were errors of the first three runs, which were not compared; those that were read were schema violations.
- Three answers from fetched state, two with a holder's revocation, stayed equal under 115 commands.
- Without a cache, an answer on llama.cpp's backend ended unchanged under 101 commands, in 97 s instead of 20. Commands waited up to 5.3 s for replays, as P92's entry states.
- No file or log contained the private marker. Without marked texts, no block file was compressible. Salts isolated repeated prompts.
- Under 427 MB, `install/default_box_is_killed` peaked at 394 MB. With 6 MB of texts and five or seven more clients, which stream answers with large schemas or a nearly full context, the peaks were 417, 418 and 419 MB, against 414 MB before these fixes (one run).
  Nothing was killed, but **that exceeds the budget's 407 MB.**
- 299 Python tests passed, in seven files that use a real model.

## Backpressure, wiped boxes and the order of copies

The verdicts are from reading only.

| Commit | Verdict |
| --- | --- |
| 165d8c3e | The case is unchanged, but CI runs no large regression, so only a small test guards P267 |
| bf3e8513 | As strict: the row that it read was P617 |
| c5368cb4 | Stricter for P170, whose bug removed only one end. It was not run without that fix |
| 41a2d7fc | Only stricter |
| 35245edd | As strict: it still compares the exact set, and the former set was P1051 |
| 370c84bd | Only adds arguments |
| d02f3231 | Sound: a saturated age expires its reader, as an unbounded one would |
| ee12769c | Only adds an expected failure, whose 200 ms were chosen to fail |
| 26f1f2ac, schedule | The old range contradicted the test's own 6 s per text. The new one is narrower, and still excludes separate schedules |
| 26f1f2ac, first read | Slightly weaker: it excuses flagged answers for 1 s after a zone is linked. The later assertions are unchanged |

**The test on real processes** found:

- P1110: packets that wait for ARP counted as a stalled channel. With two of 14 boxes off, marked texts stayed unsigned for over 72 s, instead of 3 s with 0.8.0.
- P1111: a box whose neighbors were off lacked confirmed changes for over 75 s, and one command missed a running quorum.
- S1112: a designated neighbor without the template learns a prompt's template and time, which the threat model did not list.

A build with the fix of P1110 and P1111 passed each script twice.

Without a find, it covered the rolling upgrade from 0.8.0, links limited to 250 kbit/s, two healed partitions, and edits with paused boxes in a mixed mesh. No lookup of 88 reached over three boxes.
Four wiped boxes of 36 answered correctly, and refilled within 25 s. Six relations stayed one-sided, 14 in a mixed mesh, and 17 with 0.8.0.
No radio was tested.
