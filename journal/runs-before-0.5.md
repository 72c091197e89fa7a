# Runs before 0.5.0

These measurements stood in the manual of 0.4.0. They describe the commits and releases that they name, and were not repeated for 0.5.0, which
changed signatures, replication, the fetch path and the spreading of records. "Still" and "current" refer to 0.4.0.
[Testing](../docs/testing.md) has the methods, and [performance](../docs/performance.md) today's figures.

## Promises

In the last run of each test, no answer differed from local computation, no saved block or confirmed change was lost, and no private text
left its box. **The deadlines of catalogs and revocations were kept in all random runs, but missed in four 600-box runs
that were selected as the hardest.** The table marks these
and other failures in bold, and [some promises are not tested](../docs/guarantees.md#not-tested).

| Test | Runs on | Commit |
| --- | --- | --- |
| [Audit](../docs/testing.md#the-audit) | Real processes with faults: 7 runs with the stand-in engine, 2 with a real model | `13734e8` |
| [Fuzz](../docs/testing.md#random-faults) | The simulator with random faults: 10,000 small seeds, and 160 large ones of 600 nodes. Also 10 large ones that were selected as the hardest | `13734e8` |
| [Soak](../docs/testing.md#the-soak) | The simulator: 7 days with 40 to 600 nodes, and 60 days with 40. The one with 600 ran at `71cf983`; five of up to 200 were repeated at `13734e8` | `fe0fb04` |
| [Machines](../docs/testing.md#separate-machines) | Virtual machines with power losses: one run of 101 boxes, one of 612. A third, with 61 boxes, ran at `13734e8` | `fe0fb04` |
| A name in code font | `cargo test --workspace NAME`, unless it is a script | The current one |

The only later change of behavior is the longer wait for a first sync, `2a6c218`. Four audits of it had no violation: 2,090 answers of
the stand-in, and 97 of the real model.
All tests use the stand-in engine unless a real model is named. Figures are from a shared 32 vCPU AMD EPYC VM, except those of Machines.
Audit figures cover both engines unless the row names one.

| Promise | Test | Trials | Result |
| --- | --- | --- | --- |
| **1. Identical answers** | | | |
| With deterministic decoding, an answer equals one computed without a cache | Audit, stand-in | 4,630 answers, 824 with fetched state; 41 cut off by a kill | Kept |
| | Audit, real model | 209 answers, 87 with fetched state | Kept |
| | `tests/test_real_model.py` | 50 prompts: cold, warm, fetched and restarted | Kept |
| | Fuzz; Machines | 829,762; 3,187 answers | Kept |
| State of another model or tokenizer is never used | Fuzz; `state_of_other_weights`, `state_of_a_member_with_other_weights` | All seeds; 2 tests | Kept |
| Damaged state is never used | Audit; `every_flipped_byte` | 675 damaged files, and corrupted packets; each byte and length of a file | Kept |
| No member can change an unmarked prompt's answer | `wrong_state_of_a_published`, `overflow_from` | 4 tests | Kept |
| Wrong state of a marked template is confined and reported | `wrong_state_of_a_marked`, `answer_is_audited`, `state_that_the_engine_refuses` | 5 tests | Kept. [Marked answers can be wrong until then](../docs/threat-model.md#wrong-state) |
| **2. Every prompt is answered** | | | |
| A running box answers every prompt | Audit; Fuzz; Machines | 4,824 prompts; all seeds; all runs | Kept. A box with a blank card that reaches no member refuses template names |
| Computing starts within 2 s of abandoning a fetch | Audit; Fuzz | 172; 44,842 fetches | Kept |
| A prompt is at most 0.5 s slower than with a local cache alone, even if its holder fails | Fuzz; `cargo test -p kvmesh-lab --test holder_failure` | Every answer; 360 trials, and 356 prompts under `faults` | Kept, in the simulator |
| A flash read that hangs delays a prompt by at most 5 s | `prompt_is_computed_when_flash_reads_hang` | 1 test | Kept |
| Background work yields within 0.2 s | `background_work_yields_to_a_prompt` | 1 test | Kept |
| **3. Few contacts** | | | |
| A block lookup contacts at most 3 peers | Audit; Fuzz | 6,139 blocks; 299,798 lookups | Kept. Reports of use to the two rendezvous boxes do not count |
| There are no broadcasts or forwarded lookups, and a box addresses only members | Audit, broadcasts and addresses; Fuzz | 2.4 million packets and 240,786 system calls; all seeds | Kept |
| A marked text spreads only after two boxes have used it, and expires unused | Audit; `template_spreads_only_after`, `expires_unused` | 2,348 block files; 2 tests | Kept. [Its rendezvous boxes can read it earlier](../docs/threat-model.md#what-others-learn) |
| **4. Saved means durable** | | | |
| A saved block survives a crash or a power loss | Machines | 559 power losses, 240,781 block checks | Kept |
| | Audit; Fuzz | 21,412; 3.6 million block checks | Kept |
| A transient read error loses no block, and a hung read blocks no save or upload | `read_errors::`, `a_hung_read` | 8 tests | Kept |
| A block is reported only after both fsyncs, also when calls fail | `bench/audit_disk.py` | 719 saves, 192 failed system calls | Kept |
| **5. Current catalogs** | | | |
| New blocks reach neighbors' catalogs within 30 s, and old ones within 60 s of a power cut to the building | Fuzz | 56 million deadlines | Kept in all random seeds. **Broken** in 2 of the 10 hardest, [by up to 17 s](#random-faults) |
| | Audit | 29,598 deadlines | Kept: at most 9.2 s |
| The same after a restart with a large cache | `large_cache::` | 30,000 blocks, on a simulated card of 20 MB/s | Kept for new blocks and the most valuable ones. **Broken** for [what the card cannot read in 20 s](../docs/architecture.md#verification-after-a-restart) |
| Summaries do not drift from stores | Soak | 137 days | Kept |
| Under 1 % of lookups hit falsely | `false_hit_rate_holds` | 1 test | Kept |
| **6. Privacy** | | | |
| Private text reaches no other box | Audit: the memory of the other boxes | 1,015 processes | Kept |
| Private text is in no file, log or metric | Audit, with debug logging; `logs_metrics_and_files` | 9,142 files; 1 test | Kept |
| Private state, keys and summary bits stay on their box | Audit | 3,335 block files, 6,139 requested keys, 35,086 summaries | Kept |
| | Fuzz | All seeds | Kept |
| A listener can read neither text nor state | Audit | All packets | Kept |
| A guess of a private prompt cannot be confirmed, by traffic or by timing | `correct_guess`, `takes_no_less_time` | 4 tests | Kept. Evictions can reveal [that a box was used](../docs/threat-model.md#what-others-learn) |
| Only the operator sees a box's usage | `usage_and_free_flash`, `dashboard_link_expires` | 2 tests | Kept |
| Only the service's user can read keys and blocks | Audit | 5,319 files | Kept |
| With sharing off, a box serves nothing; `reset` erases its use | `box_with_sharing_off`, `reset_erases_use` | 2 tests | Kept |
| **Operator changes** | | | |
| A confirmed change is on three boxes, and survives power losses and old or empty disks | Audit | 313 publications; 18 kills of the whole mesh, with two of the copies wiped | Kept |
| | Fuzz; Machines | 55,928 changes; 451 publications and 52 revocations | Kept |
| A publication, activation or rollback puts the intended text into effect, and loses no earlier text | Audit; `template_races::` | 78 edits, of which 26 were rollbacks from a second computer; 10 tests | Kept. Two computers in different partitions [can both be confirmed](../docs/guarantees.md#deadlines-that-can-be-missed) |
| A box inserts a template's current text, also after a start on an old disk | Audit; `old_disk_catches_up`, `slow_first_sync` | 67 answers; 2 tests | Kept if it reaches a member within 10 s of its start, and syncs within 60 s. At `13734e8`, which waited only 10 s, **one other answer had the previous text** |
| A box catches up after a pause, and answers no stale request | `bench/audit_pause.py`; `resumed_box`, `pauses::` | 4 pauses of real processes; 4 tests | Kept |
| A new box joins over a path that loses 90 %, and a probe is amplified at most threefold | `lossy_join::`, `repetition::` | All their tests | Kept |
| A revocation reaches every connected box within a minute | Fuzz | 82,738 deadlines | Kept in all random seeds. **Broken** in 2 of the 10 hardest, for boxes in their first join over a path that loses 95 % |
| | Audit; Machines; [simulated peaks](../docs/threat-model.md#non-members-and-revoked-boxes) and [partitions](#records) | 9; 11; 56 and 35 revocations | Kept, with [limits in partitions](../docs/guarantees.md#deadlines-that-can-be-missed) |
| A non-member or revoked box receives nothing, even from a box with an old or empty disk | Audit; Fuzz; `non_member_gets_no_data`, `revocation_ends_open_streams`, `catch_up::` | 164 publications, 167 prompts and 91 neighbors; all seeds; 6 tests | Kept, **except by [a box that reaches none with the revocation](../docs/threat-model.md#non-members-and-revoked-boxes)** |
| The operator's guide works, command by command | `--test operator_guide` | 8 tests | Kept |
| Files of 0.1.0, 0.2.0 and 0.3.0 open whole | `--test compatibility` | 3 data directories of each | Kept |
| Old and new boxes share members and templates | `packaging/tests/test-mixed-mesh.sh`; Audit | 6 boxes, with each release; 1 run that upgrades from 0.3.0 | Kept |
| The packages install, upgrade and answer identically | [Package tests](../docs/testing.md#test-suites), real model | `amd64` at `fe0fb04`: 1 run unpacked, 1 under systemd. `arm64`: 1 run of 0.2.0 under QEMU | Kept |
| **Resources** | | | |
| A box needs less than 512 MB of RAM | Audit, real model | 87 processes | Kept: at most 369 MB |
| The cache stays within its budget | Audit | 1,015 listings | Kept |
| One-off prompts do not evict popular blocks | `one_off_prompts`, `prompts_with_timestamps` | 2 tests | Kept |
| Memory stays flat | Soak | 12 runs | Kept: under the limit of 2 % a day. With 600 nodes the heap still grew by 1.4 % a day when the week ended |
| Background work takes at most 10 % of CPU and airtime, and 1 GB of writes a day | Soak | 137 days | Kept |
| Control traffic stays within its budgets | [Simulated workloads](../docs/performance.md) | 5 seeds per workload | Kept on `peak`, `faults` and `idle` |
| | Machines | 612 boxes | Kept at the peak and under faults. **Missed** [while a new mesh settles and fills its caches](#limits-of-these-runs), and during a series of operator changes |
| The building view costs no airtime while closed | `members_are_polled_only_while` | 1 test | Kept |
| No member exhausts another's memory, flash, CPU or airtime | [Exhaustion tests](#exhaustion) | 11 kinds of abuse | Kept at each box. An open invitation can enrol many members |
| No input causes a panic, a hang or an unbounded allocation | [Parser fuzzing](../docs/testing.md#input-fuzzing) at `fe0fb04` | 32 million inputs to 18 targets | Kept |
| **Clients** | | | |
| A response is complete or visibly cut off, and its token counts add up | Audit: OpenAI and Ollama, streamed and not | 5,825 responses | Kept |
| The official clients work | `tests/test_openai_client.py`, `tests/test_ollama_client.py` | 19 tests | Kept |
| A prompt is never truncated | `prompt_beyond_the_context` | 1 test | Kept |
| A disconnect cancels its request | `disconnect_cancels`, `disconnect_frees_the_engine` | 2 tests | Kept |
| Other origins and hosts, and callers without the API key, are refused | `access::` | 3 tests | Kept |

The nine runs of `audit_promises.py` had 6,428 requests and 2,499 faults: seeds 1 to 6, seed 7 with an upgrade from 0.3.0, and seeds 1 and 2 with the real model.

`audit_pause.py` stops 4 of 12 loaded boxes in turn for 20 s, and edits a template meanwhile. Each discarded the request that had
queued up, and had the edit within 0.3 s and current catalogs within 6.3 s. All 219 answers were right.

## Packages

The `amd64` package passes the systemd test, upgrading from 0.2.0. The `arm64` package of 0.2.0 passed the first test under
`qemu-aarch64 -cpu cortex-a53`, with `KVMESH_TEST_SENTENCE_COUNT=12` and `KVMESH_TEST_TIMEOUT_S=1500`.
No package has run on ARM hardware, and no image has been written to a real card.

## Home Assistant

Home Assistant Core 2027.1.0 was driven once through its Python API, against kvmesh 0.1.0 and with 15 exposed entities,
which made prompts of 1,600 to 1,700 tokens. With both integrations, the set-up flow, questions with device control, a
structured AI task, a scripted tool call and a failure in mid-stream worked. Its web interface and voice pipeline were
not used. The [client tests](../docs/testing.md#test-suites) send requests of the same shapes.

## The building view

Measured with 0.2.0, in Chromium against 1,000 real processes with the stand-in engine (shared 32 vCPU AMD EPYC VM),
once the new mesh had found its neighbors:

```sh
target/release/kvmesh-lab up --nodes 1000 --output-directory runs/up &
python3 bench/measure_dashboard.py runs/up/cluster.json --node 500    # needs playwright
```

| The view is | For | Mesh packets/s | Mesh KB/s | To the browser, KB/s |
| --- | --- | --- | --- | --- |
| Not yet open | 200 s | 1.8 | 0.1 | 0 |
| Filling; its first rows appear after 0.3 s | 37 s | 57 | 13.3 | 5.4 |
| Open | 200 s | 14 | 1.4 | 4.8 |
| Closed again | 200 s | 1.6 | 0.1 | 0 |

The first and the last row are the idle mesh's own traffic.

## Input fuzzing

No target failed in `fuzz/run 240`, on a shared 32 vCPU AMD EPYC VM, from the corpus of an earlier run of 60 s.
Edges are those of the workspace's crates. The `real_` targets use a real model, and the others
the stand-in or no engine.

| Target | Input | Executions | Edges |
| --- | --- | --- | --- |
| `messages` | Handshake payloads, every service's messages, records, block headers, state files | 1,427 | 36,172 |
| `packets` | Mutated, truncated and replayed UDP payloads | 656 | 32,945 |
| `member_traffic` | A member's arbitrary packets, messages, frames and records | 26,896 | 21,552 |
| `http_requests` | Requests of both APIs and the management routes | 48,380 | 17,495 |
| `stored_files` | Names and contents of a data directory's files | 56,312 | 15,874 |
| `local_files` | Templates, keys, invitations, labels, credentials | 840,411 | 2,415 |
| `configuration` | The TOML file | 2,113,620 | 1,398 |
| `configuration_edits` | The assignments of `kvmesh config set` | 1,718,665 | 1,137 |
| `records` | Signed records and views | 381,960 | 1,471 |
| `block_file` | Block files and their names | 3,130,957 | 932 |
| `summary_updates` | Snapshots and deltas | 3,493,084 | 322 |
| `answer_text` | Stop sequences and tool calls | 158,639 | 1,029 |
| `chat_template` | A model's chat template | 833,824 | 1,040 |
| `chat_messages` | Messages and tools for a chat template | 1,843,003 | 1,395 |
| `state_layout` | llama.cpp's state and a peer's slices | 11,661,003 | 194 |
| `real_tokenizer` | Prompt and template text | 65,275 | 563 |
| `real_json_schema` | Schemas for constrained output | 118,002 | 2,007 |
| `workload` | Workloads and saved cases | 5,097,214 | 2,691 |

## Block store

In the simulator, with 24 neighbors and a card that does one operation at a time in 50 ms, which is a block
of 1 MB at 20 MB/s. No real card was measured.

```sh
cargo test -p kvmesh-node --test node large_cache -- --nocapture
```

| A restart with 30,000 blocks | Result |
| --- | --- |
| In all catalogs after 30 s | All 8 blocks that prompts had used, and 389 others |
| All blocks verified after | 1,501 s; the card needs 1,500 s |
| Summary updates per neighbor; packets in all | 9; 8,646 |
| Slowest of 255 blocks saved meanwhile, until it was in all catalogs | 7.9 s |
| Added to the TTFT of a prompt that reads 8 blocks (1,500 blocks, one neighbor) | 0.04 s |

`cargo test -p kvmesh-store` runs on a simulated disk that tears unsynced content and the write in flight,
and reverts unsynced directory entries.

| Test | Trials | Check |
| --- | --- | --- |
| Power cuts during overlapping saves and removals, half with failing writes and fsyncs | 600 | Every block reported saved is intact, and no committed file is damaged |
| Random overlapping saves, reads, removals and damage during recovery | 256 | Index, announcements, budget and files agree |
| One flipped bit in each byte, and each truncation, of a file | All | The file is rejected |

`TMPDIR=/dev/shm cargo run --release -p kvmesh-store --example open_benchmark` measures a store of 32,000 blocks
on tmpfs, on a shared 32 vCPU AMD EPYC VM. An SD card was not measured.

| Measure | Range of 3 runs |
| --- | --- |
| Open | 0.23 to 0.28 s |
| Derive and look up the 8 keys of a 2,048-token prompt | 29 to 32 µs |
| Peak RSS of the process | 18 MB |

`bench/compare_cache_speed.py OLD NEW --output-directory runs/cache` alternates two programs as real processes, with the stand-in
engine and 3,600 blocks (3.6 GB) on the same VM's virtual disk. A prompt reads 8 blocks. Ranges are of 3 runs.

| Measure | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Start and verification, with an empty page cache | 2.6 to 3.2 s | 2.9 to 3.2 s |
| Median TTFT, idle | 4.5 to 5.3 ms | 4.8 to 5.8 ms |
| Median TTFT, right after a prompt whose blocks are saved | 17 to 22 ms | 17 to 22 ms |
| Median TTFT, during verification | 6.7 to 10.7 ms | 7.4 to 10.4 ms |

## Separate machines

A run of `b74b300` with `fsync` disabled fails `saved_blocks`, `publications` and `revocations`.

One run each of commit `fe0fb04`, with the calibrated stand-in engine, on virtual machines with one AMD EPYC
core and an MTU of 1,500. Traffic between machines passes through tunnels, and their processors' speeds can
differ by a factor of 2. A power loss kills the processes and drops unsynced writes; it tears no 4 KiB page.
The journal has the earlier runs of [power losses](power-loss.md) and
[612 boxes](control-traffic-on-machines.md).

### Power losses

Workload options: `--boxes 51 --templates 60 --flash-mb 24 --duration-s 660 --prompts-per-hour 3500 --seed 11`.
51 machines each run one of these boxes, and ten run five more each, to be revoked. A machine has 2, 4 or 8 Mbps,
3 to 15 ms of delay and 1 or 2 % loss. Disks allow 40 operations a second, or 150 on those ten. From another
machine, the operator publishes every 1.5 s and revokes every 13 s, through two boxes.

All 51 machines lost power five times. The last time was 0.3 s after a confirmed revocation, and both of the
operator's boxes were then replaced by empty machines. There were also three partitions, one of them one-way, pauses
of 15 to 45 s on every machine, and clocks that were wrong by an hour or by 57 years on half of the machines.
No check failed.

| Measure | Result |
| --- | --- |
| Power losses of machines with boxes | 255 |
| Within 2 s of a block's save; of a confirmed publication; of a confirmed revocation | 190; 204; 196 |
| Saved blocks, counted at each restart; missing or damaged | 101,940; 0 |
| Confirmed publications; revocations; lost | 302; 33; 0 |
| Changes that were refused or timed out after 60 s, and so were not confirmed | 156 |
| Answers; wrong; unanswered on a running box | 573; 0; 0 |
| Answers with fetched state, of the 532 that no pause affected | 110 |

A shorter run at `13734e8` had the workload options `--duration-s 260 --prompts-per-hour 7000`, ten boxes to revoke, links of 4 Mbps with
2 % loss, one partition and one pause. No check failed in its 255 power losses, with 26,394 saved blocks, 137 confirmed publications, 8 confirmed
revocations and 302 answers. Another 41 changes were not confirmed.

### 612 boxes

Workload options: `--boxes 600 --warm-up-s 840 --duration-s 3340 --seed 1`, which is 4,500 prompts an hour after
3,500 prompts of warm-up. 40 machines run 15 boxes each, and the operator's runs 12 that are revoked. A machine's
boxes share 8 Mbps with 3 to 5 ms of delay and 2 % loss, and each sends to the others on its machine at 2 to 8 Mbps.

The mesh formed and filled its caches for 41 minutes on `4b38d30` and `0cf5bf2`, and restarted on `fe0fb04` at 1,562 s.
From then on no check failed, with 2,312 answers, 112,447 saved blocks, 12 publications and 11 revocations.
The largest RSS was 48 MB.

| Period | From (s) | Events |
| --- | --- | --- |
| Peak | 1,900 | None |
| Faults | 2,500 | 120 boxes lose power for 200 s, 45 pause for 117 s, 45 share links of 1 Mbps with 20 % loss for 250 s, and 150 are partitioned for 150 s |
| Changes | 3,100 | The operator publishes and revokes every 20 s |
| Both | 3,180 | The changes continue. 150 boxes are partitioned for 35 s and get wrong clocks, and then all boxes lose power |

| | Peak | Faults | Changes | Both |
| --- | --- | --- | --- | --- |
| Answers; with fetched state | 842; 221 | 688; 169 | 104; 26 | 228; 75 |
| TTFT p50 / p95 / p99 (s) | 0.8 / 8.8 / 11.8 | 0.8 / 10.6 / 12.7 | 0.7 / 7.8 / 11.4 | 0.8 / 11.5 / 13.3 |
| p99 excess TTFT (s) | 11.0 | 12.2 | 10.3 | 12.8 |
| Control packets/s | 82 | 172 | 2,027 | 2,607 |
| The same in the simulator, with the same prompts on `flat` | 105 | 169 | - | - |
| Budget | 125 | 250 | - | - |
| Longest time until a publication; a revocation reaches the last running box (s) | - | - | 4.5; 3.6 | 30.4; 20.4 |

Every box computes and saves each publication, which costs about 30,000 packets. Times of changes count from the
start of the command, include partitions, and have a resolution of 1 s.

### Time to settle

612 boxes start at once with empty disks, 12 on each of 51 machines with the same links. The same warm-up, at
15,000 prompts an hour, begins in the first minute. The run was stopped after 8 minutes, with 1,851 answers and
none wrong. Every box listed all members after 51 s (median 19 s).

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Neighbors per box at its end, minimum / median | 1 / 1 | 1 / 2 | 4 / 18 | 9 / 24 | 10 / 24 | 11 / 24 | 11 / 24 | 11 / 24 |
| Control packets/s | 5,516 | 2,056 | 1,462 | 1,177 | 1,394 | 1,489 | 863 | 704 |

### Limits of these runs

- The budgets hold for the mean of ten minutes on a mesh with filled caches. The busiest minute had 161 packets/s at
  the peak, and 459 under faults. While the caches fill, the peak's budget is missed: on the earlier commits,
  minutes 15 to 25 had 148, and minutes 31 to 41 had 137.
- The faults are milder than those of the `faults` workload, which also wipes disks, corrupts blocks and changes models.
  Seed 1 is one of the seeds that were used for tuning.
- Boxes on one machine reach each other without delay or loss, which favors TTFT. There is no shared radio channel.
- The records do not show the age of catalogs, so these runs do not test the 30 s promise.
- Each p99 rests on the slowest two to nine prompts of one run.

## Recall

All figures are from a shared, heavily loaded 32 vCPU AMD EPYC VM.

The target is to find 90 % of the blocks that a lookup with complete knowledge would usefully fetch,
within 3 contacts. A block is **eligible** if the prompt's box lacks it, another box has it on flash
when the prompt arrives, and the prompt's eligible blocks take at least 5 s to compute. **Recall** is
the share of eligible blocks that were requested from a true holder before the first token.

Simulator, 600 boxes, seed 11 of `peak` only: 1,173 prompts and about 1,300 eligible blocks per run.
The policy is `no-replication`, so that no background compute puts copies nearby. The figures are from
the code of 0.1.0, and no run violated a promise.

| Topology | Lookup | Recall | p99 excess TTFT | Control packets/s | Control KB/s |
| --- | --- | --- | --- | --- | --- |
| `building` | 24 neighbors and rendezvous hints | **98.4 %** | 19.6 s | 59 | 20.9 |
| | 100 neighbors | 82.7 % | 26.3 s | 79 | 8.4 |
| | 24 neighbors | 55.2 % | 34.4 s | 19 | 1.9 |
| `flat` | 24 neighbors and rendezvous hints | **99.5 %** | 9.8 s | 56 | 20.8 |
| | 100 neighbors | 82.2 % | 24.1 s | 78 | 8.3 |
| | 24 neighbors | 58.5 % | 31.3 s | 19 | 1.9 |

```sh
python3 bench/generate_workloads.py workloads --seed 11
# Without hints, add --set uses_rendezvous=false. For the larger catalog, also --neighbor-count 100.
kvmesh-lab simulate workloads/peak-building.jsonl --policy no-replication --write-trace \
  --output-directory results
python3 bench/measure_recall.py results
python3 bench/score_runs.py results
```

- Recall counts requests, not completed transfers. The holder may be busy, or the path too slow.
- The trace does not distinguish a request for hints from one for blocks, so a rendezvous box that
  holds the block counts as a holder that was found.
- With hints, 1 prompt in `building` and 6 in `flat` are left out, because the script could not
  identify their template's blocks in the trace.

## A node with 32,000 blocks

```sh
TMPDIR=/dev/shm cargo run --release -p kvmesh-node --example lookup_benchmark
```

A whole `Node` in a real process, without the HTTP server. It has 32,000 small block files on tmpfs,
and receives 24 summaries of 32,000 keys over loopback UDP. The engine is the compact stand-in without
delay. An SD card was not measured. Ranges cover three runs, each with one first start and two restarts.

| Measure | Target | Result |
| --- | --- | --- |
| From the start of `main` to the first answer, for an uncached prompt | 2 s | 0.24 to 0.32 s |
| Derive a 2,000-token prompt's 8 keys and find them in the store and all summaries | 1 ms | p50 34 to 63 µs, p99 93 to 149 µs |
| Peak RSS | 64 MB | 29 to 36 MB |
| From the start until all blocks are verified, and so advertised | 30 s | 4.2 to 7.7 s |

With full-size blocks, [verification](../docs/architecture.md#verification-after-a-restart) is bound by the card.

## Revocation delay

In the simulator, with the stand-in engine.
The time from `kvmesh revoke` until the last connected box has dropped the revoked one, when 20 % of
the boxes lost power just before. Those restart 90 s later. Workload seed 1, at commit 13734e8.

| Workload | Boxes | During its peak: trials, slowest | Idle: trials, slowest | After a restart: slowest |
| --- | --- | --- | --- | --- |
| `peak-building` | 600 | 5, 8.0 s | 10, 8.3 s | 1.3 s |
| `peak-flat` | 600 | 5, 8.1 s | 10, 8.3 s | 1.2 s |
| `scale-building` | 1,000 | 3, 8.1 s | 10, 9.1 s | 1.6 s |
| `scale-flat` | 1,000 | 3, 9.4 s | 10, 9.5 s | 1.6 s |

```sh
cargo run --release -p kvmesh-lab --example measure_revocation runs/workloads/peak-building.jsonl
```

## Exhaustion

In the simulator, with the stand-in engine. The last column is the same test with the limit disabled. The three rows on
verifications and signatures were measured during the development of 0.5.0.

| Attempt | Defense | Cost to a victim | Without |
| --- | --- | --- | --- |
| 60,000 requests in 10 minutes | One budget per peer and service in the transport | 13 MB sent, 0.3 MB of heap | 66 MB sent |
| 90,000 packets without a key | Budgets per source address and in total | 91 KB sent; a new box joins meanwhile | 3.2 MB sent |
| 1,000 members fill their record quotas | A [total size](../docs/protocol.md#records) per topic, shared fairly | 25 MB of heap, 19 MB of flash | 143 MB of flash |
| 7,200 record rewrites in 2 hours, among 6 boxes | Boxes refuse rewrites above a rate, which is lower in a larger mesh | 1,098 accepted, 0.4 MB written | All accepted |
| 1,600 enrolments with one invitation | A limit per open invitation | 1.3 MB of heap; another invitation still works | All listed |
| 100 false trending templates in 200 minutes | A share of the background compute per advertiser | 516 s of compute | 2,345 s |
| 80 requests to verify short suffixes of long published templates | The same share per requester, charged for the whole template | 563 s of compute | Over 2,000 s |
| 100 requests to verify texts that are never sent | 16 of the 64 verifications per requester | Another member's request is accepted | It is refused |
| Valid signatures from 29 surplus keys | A certificate keeps the 8 signatures that count most | None | The verifier's own is displaced |
| 16 false advertisements with the highest count | A share of the flash per advertiser | 18 of 48 MB | 47 MB |
| 20,000 block reads for empty ranges | A budget of uploaded tokens per member | 4,100 reads | All read |
| 20 downloads that are never read | 2 of the 3 uploads per member | Another box still fetches | It is refused at first |
| 1,800 links and unlinks in 2 hours | A limit on how often a peer becomes a neighbor | 482 packets among 23 boxes | 22,794 |
| Announcing a template and never sending it | Another holder takes over after 20 s | The delay | It does not arrive |

Honest traffic uses at most a tenth of any budget of the transport. With `kvmesh-lab simulate WORKLOAD --write-trace`, seed 1 of
`peak-building`, `stampede-building` and `faults-building` has no `peer_throttled` event.

## Random faults

Under `default`. A small seed takes about 1 s of one core, and a large one 2 to 7 minutes. With 600 nodes, the
generator sends about 10,000 prompts an hour to empty caches.

| `kvmesh-lab fuzz`, at `13734e8` | `--seeds 0..10000` | `--seeds 0..100 --nodes 600` | `--seeds 1000..1060 --nodes 600` |
| --- | --- | --- | --- |
| Failed seeds | None | None | None |
| Answers | 643,567 | 116,651 | 69,544 |
| Answers with fetched state | 114,175 | 20,976 | 13,051 |
| Prompts that abandoned a fetch | 18,490 | 2,527 | 1,359 |
| Lookups | 239,114 | 37,110 | 23,574 |
| Checks of a saved block | 2,157,374 | 897,477 | 514,883 |
| Catalog deadlines | 25,301,654 | 18,961,416 | 11,258,901 |
| Confirmed changes | 54,864 | 644 | 420 |
| Revocation deadlines | 46,798 | 22,762 | 13,178 |
| Worst catalog delay (limit 30 s) | 17.6 s | 26.2 s | 26.9 s |
| The same after a power cut (60 s) | 39.1 s | 38.8 s | 53.1 s |
| Worst revocation delay (60 s) | 16.6 s | 26.0 s | 15.0 s |
| Worst prompt delay (0.5 s) | 0.4 s | 0.2 s | 0.3 s |

The last column's seeds were never used for tuning. The deadlines hold with high probability, not with certainty.
Of large seeds 100 to 599, those with the most slow or lossy boxes were tried on 0.3.0. Ten failed, and **four of them still fail**.
They are saved in `crates/kvmesh-lab/tests/large_regressions/failing`. Any change of timing moves such a seed by several seconds.

| Seeds | Missed deadline | Cause |
| --- | --- | --- |
| 234, 327 | A revocation, after up to 148 s | Boxes in their first join, whose path to the only join address loses about 95 % of the packets. They serve nobody meanwhile |
| 401 | Catalogs, after up to 47 s | Many boxes at 0.5 Mbps are routed through one relay, whose queue stays full |
| 354 | One pair's catalogs, after 31 s | A long pause of many boxes ends while many are at 0.5 Mbps |

In none of these runs was an answer wrong or missing, a saved block or confirmed change lost, a private key sent, or a
revoked node served by one that had to know.

### Planted bugs

The table is from the development of 0.5.0, just after two signatures were introduced.

| Planted bug | Reported as | Seeds of 40 | Saved cases |
| --- | --- | --- | --- |
| No fsync of a block | `durability` | 38 | 19 |
| No fsync of the block directory | `durability` | 34 | 18 |
| No fsync of records | `confirmed_change` | 38 | 25 |
| No checksum of slices | `wrong_answer` | 17 | 10 |
| One fingerprint for all models | `wrong_answer` | 6 | 2 |
| Blocks advertised unverified after a restart | `durability` | 21 | 10 |
| Private keys in summaries | `privacy` | 40 | 28 |
| Sharing ends one token late | `privacy` | 40 | 29 |
| Summaries 30 s late | `catalog_delay` | 40 | 30 |
| No limit of contacts | `peer_limit` | 16 | 3 |
| Computing waits for the fetch | `fetch_delay` | 15 | 10 |
| A change confirmed before peers save it | `confirmed_change` | 27 | 14 |
| Templates not loaded after a restart | `surviving_change` | 18 | 8 |
| A revoked box is still admitted | `revoked_fetch` | 13 | 12 |
| Revocations not passed on | `revocation_delay` | 13 | 15 |
| No catch-up after a start | `revoked_contact_after_start` | 0 | 2 |
| Blocks written in place | `durability` | 27 | 15 |
| Loaded records count as durable | `confirmed_change` | 0 | 1 |
| A prompt defers no disk operation | `prompt_delay` | 1 | 4 |
| No neighbor is admitted | `has_neighbors` | 40 | 30 |
| Computing stops for 3 s when a fetch is abandoned | `slow_fallback` | 29 | 17 |
| A prompt fails if a cached block is unreadable | `unanswered` | 28 | 15 |
| Every prompt is announced by multicast | `broadcast` | 40 | 29 |
| One signature is accepted | `wrong_answer` | 4 | 4 |
| A revoked signer still counts | `wrong_answer` | 0 | 1 |
| A block is not compared with its certificate | `wrong_answer` | 4 | 1 |
| A signature of other state counts | `wrong_answer` | 8 | 2 |
| Later blocks do not inherit signers | `wrong_answer` | 0 | 2 |

### Failing holders

| Test | Prompts | Largest delay against computing locally |
| --- | --- | --- |
| `holder_failure` | 360, of which 187 abandoned a transfer that had delivered state | Under 1 ms |
| `simulate` of `faults-building` and `faults-flat`, seeds 11 to 15 | 11,392 on live nodes, all answered; 356 abandoned a fetch | 0.03 s |

The simulator charges no time for verifying or importing state.

## The soak

None of these 12 soaks had a violation. They checked 1,094,943 answers, 16,458 stores and 385,174 copies of summaries.
The one with 600 nodes ran at `71cf983`, and the others at `fe0fb04`. Each cell is that of the worst seed.
Five of them, with 40, 100 and 200 nodes for 7 days, were repeated at `13734e8`, again without a violation.

| Nodes | Days | Seeds | Mean heap on the last day | Its growth per day | Other files | Most flash writes of a node in a day | Time on one core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 7 | 1 to 3 | 0.77 MB | 1.0 % | 163 KB | 95 MB | 2 min |
| 100 | 7 | 1 to 3 | 0.90 MB | 0.9 % | 153 KB | 131 MB | 5 min |
| 200 | 7 | 1 to 3 | 1.01 MB | 1.0 % | 213 KB | 137 MB | 12 min |
| 400 | 7 | 1 | 1.18 MB | 0.6 % | 324 KB | 142 MB | 29 min |
| 600 | 7 | 1 | 1.39 MB | 1.4 % | 419 KB | 148 MB | About 1 h, with 3 GB |
| 40 | 60 | 1 | 0.80 MB | 0.08 % | 175 KB | 96 MB | 15 min |

On its worst day, a node used 2.1 % of its time for background compute, and 0.46 % of its airtime for control traffic.
With 40 nodes the heap is level from day 10. With 600 it still grows by 19 KB a day in the first week, and no longer
soak of that size was run. [The journal](flat-memory.md) attributes the heap to its allocations.

## Speed of the link model

On a shared 32 vCPU AMD EPYC VM under heavy load.
`cargo test -p kvmesh-sim` checks hand-calculated cases. With 1,000 nodes and random traffic,
`cargo run --release -p kvmesh-sim --example measure_link_model` gives:

| Topology | Million frames per second, at up to 2,000 packets/s offered | Saturated |
| --- | --- | --- |
| `building` | 1.6 to 2.5 | 0.17 |
| `flat` | 0.7 | 0.15 |

## Records

At commit 13734e8, in virtual time.
A revocation on one side of a partition of `building` with 600 boxes, where that side is a random set. Five trials per size:

```sh
cargo test --release -p kvmesh-net --test mesh random_sides -- --include-ignored --show-output
```

| Boxes on the side | 2 | 5 | 12 | 23 | 60 | 120 | 300 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Until all of them have it, slowest trial (s) | 37 | 42 | 39 | 37 | 29 | 31 | 16 |
| Until all others have it after the heal (s) | 0.9 | 0.7 | 0.6 | 0.3 | 0.3 | 6.0 | 10.6 |
| Packets in the first 2 minutes, at most (thousands) | 9 | 10 | 20 | 19 | 27 | 35 | 32 |

## Neighbors and catalogs

600 simulated boxes with links of 2 to 8 Mbps and 2 % loss, all started at once with empty disks. One seed, in
virtual time, at commit 13734e8, on a shared 32 vCPU AMD EPYC VM. Ranges are p5 to p95.

```sh
cargo test --release -p kvmesh-node --test catalog -- --ignored --nocapture --test-threads 1
```

| | `building` | `flat` |
| --- | --- | --- |
| Time until every box has the member list; a neighbor; 8 neighbors | 6; 5; 10 min | 2; 2; 4 min |
| Time until discovery is silent | 14 min | 7 min |
| Packets in that time, about half of them for the member list | 745,000 | 528,000 |
| Neighbors per box, minimum / median | 12 / 24 | 18 / 24 |
| Share of the 8 truly nearest boxes that are neighbors | 97 % | 14 % |
| Neighbors' airtime over that of the truly nearest boxes | 1.01 to 1.14 | 1.06 to 1.25 |
| Measured goodput over the true value | 0.85 to 1.07 | 0.84 to 1.00 |
| Predicted goodput over the true value, to the 100th nearest box | 0.90 to 1.93 | 0.45 to 0.75 |
| Catalogs current after a power cut to all boxes, 45 blocks each | 8.5 s | 8.3 s |
| Packets per pair of neighbors for that | 5.2 | 5.1 |

With 1,000 blocks on each of 100 boxes in one building, catalogs are current 11.5 s after a power cut.

Until discovery ended, a new mesh sent up to 2,000 packets/s in `building` and 4,700 in `flat`.

## Streams

A transfer of 1 MiB over one simulated hop, with its handshake (virtual time, one seed):

| Link | Loss | Time | Share of the link rate |
| --- | --- | --- | --- |
| 2 Mbps | 0 % | 4.63 s | 91 % |
| 2 Mbps | 2 % | 4.75 s | 88 % |
| 8 Mbps | 0 % | 1.27 s | 83 % |
| 8 Mbps | 2 % | 1.35 s | 78 % |

An empty exchange on a stream takes 14 or 15 packets on a new connection, and 6 on an idle one.

## The baseline

The baseline is the `textbook` policy at the tag `baseline` (3e9117b): 24 neighbors' summaries, whole
blocks, fetch and then compute. [Performance](../docs/performance.md) measures the product against it.

All figures are for that tag and seed 1 of the [reference workloads](../docs/testing.md#workloads), with the stand-in
engine, on a shared 32 vCPU AMD EPYC VM. TTFT is the time to first token, as p50 / p95 / p99 in seconds.

### Real processes and the simulator

```sh
python3 bench/generate_workloads.py runs/workloads
target/release/kvmesh-lab run runs/workloads/peak-building.jsonl --policy textbook --output-directory runs/real
target/release/kvmesh-lab simulate runs/workloads/peak-building.jsonl --policy textbook --output-directory runs/simulated
```

| Workload | Processes | TTFT, `run` | TTFT, `simulate` | KB/s | Control packets/s | Control KB/s | Peak RSS (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `smoke-building` | 30 | 6.6 / 18.9 / 22.4 | 6.6 / 18.4 / 22.4 | 431 | 8 | 0.7 | 25 |
| `peak-building` | 600 | 5.0 / 25.8 / 39.5 | 5.0 / 25.9 / 42.7 | 826 | 22 | 2.1 | 32 |
| `peak-flat` | 600 | 5.0 / 24.4 / 39.0 | See below | 856 | 22 | 2.1 | 30 |
| `stampede-building` | 600 | 28.4 / 31.0 / 34.2 | 28.4 / 31.0 / 34.3 | 1,578 | 54 | 5.2 | 29 |
| `faults-building` | 600 | 5.2 / 32.0 / 53.4 | 5.1 / 32.0 / 55.0 | 981 | 140 | 44.8 | 33 |
| `scale-building` | 1,000 | 5.2 / 28.4 / 40.5 | 5.1 / 28.3 / 40.8 | 2,546 | 75 | 10.1 | 31 |

Traffic and RSS are those of `run`. The runs were concurrent, and the emulators were at most 32 ms
behind real time. Set-up, to the point where the 60 s before time 0 begin, took under 3 minutes with
600 nodes and 4.3 minutes with 1,000.

The simulator's percentiles are within 8.3 % of the processes', and its bytes per second within 1.3 %.
A 600-node simulation takes 80 to 115 s of one core. On `idle`, it counts 1.0 control packets/s in
`building` and 1.1 in `flat`.

Every prompt to a live node got the right answer, and no promise was violated. Ignore the tagged lab's own
`catalog_delay` counts in `run`: they are wrong, and [the saved traces were checked instead](baseline.md#what-failed).

### The injected baselines

These run the `textbook` node with the same transport, engine and fetch path.

| Policy | Addition |
| --- | --- |
| `central` | The node with the least total path airtime has unlimited flash, and is every other node's only neighbor. Nodes keep their local caches, with partial blocks, and upload the shared blocks that its catalog lacks, two at a time |
| `flood` | A prompt that misses shared blocks sends one datagram to every peer, nearest first. Only holders answer. The fetch starts once 3 useful holders of each block are known, or 0.3 s after the last probe. Summaries stop |
| `full-resend` | Each node sends a 64 KB filter to each neighbor every 10 s, one transfer at a time, and falls behind if the mesh cannot carry them. Deltas keep running and receivers discard the filters, so the policy pays the airtime but not the staleness |

### Five policies on `peak-flat`

```sh
python3 bench/run_matrix.py --output-directory runs/matrix --workloads peak-flat \
    --policies local-only textbook central,uses_partial_blocks=true flood full-resend
```

| Policy | TTFT | p99 excess TTFT | Packets/s | KB/s | Control packets/s | Control KB/s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `local-only` | 0.85 / 29.9 / 47.1 | 46.3 | 1 | 0.1 | 1 | 0.1 | 0 |
| `textbook` | 4.97 / 24.9 / 39.0 | 38.2 | 657 | 852 | 23 | 2.2 | 0 |
| `central` | 0.85 / 29.0 / 45.9 | 45.5 | 355 | 431 | 12 | 1.1 | 0 |
| `flood` | 5.02 / 13.9 / 23.6 | 21.6 | 1,518 | 1,572 | 394 | 85 | 400 `peer_limit` |
| `full-resend` | 5.07 / 32.3 / 49.9 | 48.9 | 5,460 | 3,803 | 5,439 | 3,791 | 22 `catalog_delay` |

At the tag, `central` needs that override to use partial blocks.

- `textbook` improves the tail by 17 % and makes the median six times worse, because every prompt
  recomputes the tokens after its template's last whole block.
- `flood` finds distant holders, but each lookup asks about 590 peers. Its control traffic is well over
  the 250 packets/s that count as flooding.
- `full-resend` fills the mesh's whole 3.8 MB/s with filters. Almost no block gets through, catalogs
  are late, and the tail is worse than without peers.

### What a stampede does to the first holder

In `stampede-building`, one node computes a new 1,200-token template, and 200 others request it within
5, 60 or 300 s. Computing it takes 28.5 s. The counts are from `simulate --write-trace`.

| Burst | TTFT | Prompts that fetched | Block requests | Of these, to the first holder | MB it sent in the whole run |
| --- | --- | --- | --- | --- | --- |
| `burst-5s` | 28.8 / 29.9 / 31.8 | 2 | 6 | 5 | 5.6 |
| `burst-60s` | 28.7 / 31.3 / 34.0 | 42 | 66 | 4 | 9.8 |
| `burst-300s` | 16.6 / 29.3 / 31.1 | 155 | 166 | 2 | 8.9 |
| `burst-no-lead` | 28.7 / 31.5 / 33.6 | 43 | 78 | 2 | 13.3 |

The first holder is not overloaded, and its summaries stay on time: only its neighbors know that it has
the blocks, and it admits few uploads. The other nodes pay for that. State spreads one neighborhood at
a time, so in a burst of a minute or less about 80 % or more of them compute the whole template.

## Comparison with llama-server

SmolLM2-135M-Instruct Q8_0, one thread pinned to one core, a 4,096-token context, a 1,222-token prompt and 48
greedy tokens. llama-server (revision f5e6915c2, built for AVX2 like kvmesh) has its default settings otherwise.
Each case asks a new question after the same system message. The new box has never seen that message, and has
an 8 Mbps link to one that holds it; llama-server is cold there.

```sh
bench/compare_llama_server.py --llama-server PATH --core 29 --rounds 5
```

The medians of two runs of five alternating rounds, measured with 0.1.0 on a shared 32 vCPU AMD EPYC VM at a load average
of 45 to 100. The [ranges](real-model-numerics.md#both-runs-of-the-comparison-with-llama-server) are wide.

| Figure | llama-server | kvmesh `f16` | kvmesh `q8_0` |
| --- | --- | --- | --- |
| TTFT, cold (s) | 5.30, 5.75 | 6.24, 6.04 | 10.20, 12.22 |
| TTFT, warm (s) | 0.18, 0.19 | 0.13, 0.15 | 0.24, 0.42 |
| TTFT, after a restart (s) | 4.72, 6.59 | 0.27, 0.28 | 0.51, 0.61 |
| TTFT, new box (s) | | 5.79, 6.98 | 6.15, 6.95 |
| Tokens that the new box fetched | | 191, 223 | 367, 415 |
| Prefill (tokens/s) | 230, 213 | 196, 202 | 120, 100 |
| Decode (tokens/s) | 42, 30 | 48, 40 | 45, 27 |
| Peak RSS (MB) | 296, 296 | 324, 324 | 254, 254 |
| Answers from cached state that equal the cold one | 0 of 20 | 30 of 30 | 30 of 30 |

llama-server's manual slot files were not used. Wall times on this machine are too noisy to compare cold prompts.

`bench/compare_cold_prefill.py` runs a box and a bare llama.cpp prefill with llama-server's default settings at
once on one core, so that both see the same noise. For the same prompt and `f16` state, on the same VM, the box needs **8.1 % more**
CPU time (6.6 to 9.1 % in ten rounds). Its time includes HTTP, the first token and saving the blocks.

## Performance of 0.4.0

All times are in seconds, with the stand-in engine and the emulated mesh. **Excess TTFT** is a
prompt's time to first token minus its time with an ideal cache (`bench/score_runs.py`).

Unless a section says otherwise, figures come from the simulator, pooled over seeds 11 to 15, which
were not used for tuning. Virtual time does not depend on the hardware. Commit `13734e8`, the last that changes a simulated
run, gave `default` on all workloads but `large-flash` and `long-tail`, and `no-replication`, `textbook` and `local-only` on `peak`. The
CPU and flash columns, seeds 21 to 36 and the causes of the tail are from `bfe9550`, and the rest from `fe0fb04`, both of 0.3.0.
`default` on `peak` gave the same figures again at `9bc53d2`.

```sh
export KVMESH_LAB_MESH_CACHE=runs/meshes
bench/run_matrix.py --output-directory runs --seeds 11 12 13 14 15 \
    --workloads peak-building peak-flat --policies default no-replication textbook local-only
```

### The morning peak

600 boxes with 48 MB each, and 4,500 prompts an hour. The targets for `default` are a p99 excess of
11 on `building` and 7 on `flat`, and both are missed. The control budget of 125 packets/s and 38 KB/s is met. Airtime is summed over all links; CPU and flash
are means over the boxes.

`peak-building`:

| Policy | p99 excess | TTFT p50 / p95 / p99 | Airtime (s/s) | Control packets/s | Control KB/s | Background CPU (%) | Flash (MB/h per box) | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `default` | 11.5 | 0.8 / 10.3 / 13.7 | 1.90 | 67 | 17.6 | 2.9 | 10.8 | 0 |
| `no-replication` | 20.7 | 0.8 / 14.0 / 21.8 | 2.83 | 41 | 12.7 | 0.0 | 9.6 | 0 |
| `no-fetch` | 37.0 | 0.7 / 23.2 / 37.4 | 0.10 | 45 | 14.5 | 0.4 | 5.7 | 0 |
| `textbook` | 39.1 | 5.0 / 24.6 / 39.7 | 1.49 | 21 | 2.0 | 0.0 | 9.4 | 0 |
| `central` | 41.6 | 0.8 / 30.9 / 42.1 | 0.23 | 13 | 1.6 | 0.0 | 16.1 | 2995 |
| `local-precompute` | 40.1 | 0.8 / 30.8 / 41.5 | 0.00 | 1 | 0.1 | 0.0 | 15.8 | 0 |
| `local-only` | 41.6 | 0.8 / 31.0 / 42.3 | 0.00 | 1 | 0.1 | 0.0 | 16.0 | 0 |

`peak-flat`:

| Policy | p99 excess | TTFT p50 / p95 / p99 | Airtime (s/s) | Control packets/s | Control KB/s | Background CPU (%) | Flash (MB/h per box) | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `default` | 7.6 | 0.8 / 6.3 / 9.5 | 1.37 | 56 | 14.4 | 2.1 | 9.6 | 0 |
| `no-replication` | 9.8 | 0.8 / 7.3 / 11.4 | 1.80 | 41 | 11.9 | 0.0 | 9.7 | 0 |
| `no-fetch` | 37.0 | 0.7 / 22.8 / 37.6 | 0.03 | 41 | 12.5 | 0.4 | 6.0 | 0 |
| `textbook` | 38.1 | 5.0 / 23.0 / 39.0 | 1.08 | 21 | 2.0 | 0.0 | 9.4 | 0 |
| `central` | 40.6 | 0.8 / 30.0 / 41.3 | 0.48 | 12 | 1.1 | 0.0 | 16.1 | 5 |
| `local-precompute` | 40.1 | 0.8 / 30.8 / 41.5 | 0.00 | 1 | 0.0 | 0.0 | 15.8 | 0 |
| `local-only` | 41.6 | 0.8 / 31.0 / 42.3 | 0.00 | 1 | 0.0 | 0.0 | 16.0 | 0 |

The violations of `central` are late catalog updates: one radio serves 599 boxes.

A p99 of five seeds is uncertain by about 0.5 s, because any change of timing decides anew which transfers contend.
These five are also easier than most. Seeds 21 to 36 of `peak-building`, on which some rejected changes were tried, give:

| Policy | p99 excess | Of single seeds | TTFT p50 / p95 / p99 |
| --- | --- | --- | --- |
| `default` | 13.4 | 10.9 to 15.8 | 0.8 / 10.8 / 15.6 |
| `textbook` | 41.3 | 33.5 to 51.5 | 5.0 / 26.0 / 42.3 |
| `local-only` | 47.0 | 35.5 to 56.3 | 0.8 / 32.1 / 47.9 |

#### What is left in the tail

`bench/explain_tail.py` sorts the slowest 1 % of `default` on `peak-building` by cause:

| Cause | Prompts | Median excess | Limit |
| --- | --- | --- | --- |
| One other box has used the template | 22 | 16.2 | Its text may not spread yet, and its holder is typically 6 hops away: about 20 tokens/s beside the engine's 43 |
| Several boxes have used it | 39 | 13.8 | A good neighbor and the engine together give about 220 tokens/s, so 2,400 tokens take 11 s. A distant transfer that passes by takes most of the airtime |

A model that knows every holder and link reaches about 10.4 with this flash, so five times better than
`local-only` is out of reach on `building`; see [the roofline](tail-roofline.md).

### Other workloads

p99 excess TTFT. The target is for `default`; on `faults` it is half of `local-only`. A dash was not
measured.

| Workload | Target | `default` | `no-replication` | `no-fetch` | `textbook` | `central` | `local-precompute` | `local-only` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `private-context-building` | 11 | 13.7 | 23.7 | 42.1 | 43.3 | 52.0 | 52.0 | 52.0 |
| `large-flash-building` | 1 | 0.1 | 13.0 | - | 27.7 | - | - | 40.6 |
| `long-tail-building` | 14 | 12.9 | 22.0 | - | 38.2 | - | - | 43.5 |
| `long-tail-flat` | 7 | 7.8 | 10.2 | - | 39.2 | - | - | 43.5 |
| `scale-building` | 16 | 17.2 | 27.1 | 39.0 | 42.7 | - | 41.7 | 43.0 |
| `scale-flat` | 12 | 11.5 | 15.3 | 38.9 | 42.2 | - | 41.7 | 43.0 |
| `house-update-building` | 20 | 14.3 | 35.1 | 41.5 | 48.5 | 53.9 | 44.6 | 53.9 |
| `cold-start-building` | 26 | 20.7 | 34.6 | 39.6 | 51.0 | 56.3 | 42.9 | 56.3 |
| `faults-building` | 22 | 21.5 | 29.7 | 36.2 | 42.7 | 44.1 | 41.4 | 44.9 |
| `faults-flat` | 22 | 20.5 | 28.2 | 36.6 | 40.7 | 44.6 | 41.4 | 44.9 |

`default` in detail. The control budget is 250 packets/s on `faults`, and 5 on `idle`.
Control packets per prompt on `scale` are 0.80 (`building`) and 0.91 (`flat`) times those on `peak`.

| Workload | TTFT p50 / p95 / p99 | Control packets/s | Worst seed | Control KB/s | Violations |
| --- | --- | --- | --- | --- | --- |
| `private-context-building` | 0.8 / 11.1 / 17.5 | 66 | 75 | 17.9 | 0 |
| `large-flash-building` | 0.6 / 1.4 / 2.3 | 9 | 14 | 2.4 | 0 |
| `long-tail-building` | 0.7 / 9.1 / 18.4 | 123 | 155 | 31.5 | 0 |
| `long-tail-flat` | 0.7 / 6.1 / 14.3 | 107 | 136 | 28.3 | 0 |
| `scale-building` | 0.9 / 12.2 / 18.4 | 178 | 212 | 59.2 | 0 |
| `scale-flat` | 0.8 / 10.5 / 12.9 | 169 | 194 | 52.3 | 0 |
| `house-update-building` | 0.9 / 13.9 / 29.3 | 338 | 363 | 87.8 | 0 |
| `cold-start-building` | 0.8 / 22.6 / 39.4 | 283 | 300 | 69.6 | 0 |
| `faults-building` | 0.8 / 13.6 / 24.3 | 198 | 210 | 57.9 | 0 |
| `faults-flat` | 0.8 / 11.5 / 24.5 | 199 | 208 | 55.9 | 0 |
| `stampede-building` | 1.3 / 28.7 / 29.3 | 162 | 176 | 50.5 | 0 |
| `stampede-flat` | 1.2 / 28.6 / 29.1 | 155 | 162 | 45.1 | 0 |
| `idle-building` | - | 2.3 | 4.6 | 0.6 | 0 |
| `idle-flat` | - | 2.2 | 2.9 | 0.6 | 0 |

On every workload, `default` and `no-replication` are at most 0.1 s slower than `local-only` at p50,
and faster at p99.

### Stampedes

200 boxes request a new 1,200-token template within 5, 60 or 300 s. TTFT p50 / p99:

| Topology, policy | `burst-5s` | `burst-60s` | `burst-no-lead` | `burst-300s` |
| --- | --- | --- | --- | --- |
| Target for `default`, p50 | 27 | 5 | 8 | 1 |
| `building`, `default` | 28.0 / 29.8 | 4.2 / 29.0 | 1.5 / 28.9 | 0.7 / 28.4 |
| `building`, `no-replication` | 28.7 / 30.2 | 26.8 / 29.7 | 27.2 / 29.7 | 11.4 / 28.9 |
| `building`, `no-fetch` | 28.2 / 30.1 | 3.8 / 29.1 | 1.5 / 29.0 | 0.7 / 28.8 |
| `building`, `textbook` | 28.8 / 31.0 | 28.8 / 37.2 | 28.8 / 37.0 | 16.5 / 34.9 |
| `building`, `central` | 28.7 / 30.2 | 28.7 / 30.5 | 28.7 / 30.7 | 28.7 / 30.6 |
| `building`, `local-precompute` | 28.7 / 30.2 | 28.7 / 30.2 | 28.7 / 30.4 | 28.7 / 30.3 |
| `building`, `local-only` | 28.7 / 30.2 | 28.7 / 30.2 | 28.7 / 30.4 | 28.7 / 30.3 |
| `flat`, `default` | 27.5 / 29.7 | 2.5 / 28.9 | 1.5 / 29.0 | 0.7 / 26.2 |
| `flat`, `no-replication` | 28.5 / 30.0 | 23.7 / 29.7 | 24.9 / 29.6 | 7.6 / 24.7 |
| `flat`, `no-fetch` | 27.6 / 29.8 | 3.6 / 29.1 | 1.6 / 29.1 | 0.7 / 28.7 |
| `flat`, `textbook` | 28.8 / 30.4 | 28.9 / 37.2 | 28.9 / 36.6 | 13.4 / 32.7 |
| `flat`, `central` | 28.8 / 31.1 | 28.8 / 31.6 | 28.8 / 31.4 | 28.8 / 32.6 |
| `flat`, `local-precompute` | 28.7 / 30.2 | 28.7 / 30.2 | 28.7 / 30.4 | 28.7 / 30.3 |
| `flat`, `local-only` | 28.7 / 30.2 | 28.7 / 30.2 | 28.7 / 30.4 | 28.7 / 30.3 |

### Real processes

`kvmesh-lab run` with `default` on `building`, seed 11, on a loaded 32 vCPU AMD EPYC VM. No run had a
violation.

| Workload | Commit | Processes | TTFT p50 / p95 / p99 | Simulated | p99 excess | Simulated | Control packets/s | Peak RSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | `fe0fb04` | 600 | 0.8 / 10.5 / 15.0 | 0.8 / 10.1 / 15.6 | 12.6 | 13.2 | 73 | 49 MB |
| `scale` | `1bf81f2` (0.2.0) | 1,000 | 0.9 / 12.3 / 18.7 | 0.9 / 12.2 / 19.4 | 16.8 | 17.7 | 184 | 46 MB |
| `stampede` | `f6a544e` (0.1.0) | 600 | 1.5 / 28.8 / 29.2 | 1.4 / 28.7 / 29.1 | 28.3 | 28.2 | 205 | 38 MB |

#### Against earlier versions

Two versions ran alternately as real processes. The workload is `bench/generate_short_peak.py`: 100 boxes
and 90 prompts, so p99 is the slowest prompt.

`default` of 0.2.0 and of `bfe9550`, each pair on its own idle 8 vCPU VM. 0.3.0 is slower in all three runs, by 0.6 to
1.2 s. Its two slowest prompts begin 0.6 s apart, and their transfers contend.

| Run | 0.2.0: TTFT p50 / p95 / p99 | p99 excess | 0.3.0: TTFT p50 / p95 / p99 | p99 excess |
| --- | --- | --- | --- | --- |
| 1 | 1.2 / 16.5 / 46.5 | 15.8 | 1.2 / 17.4 / 46.5 | 17.0 |
| 2 | 1.2 / 17.3 / 46.5 | 16.8 | 1.2 / 17.3 / 46.5 | 17.4 |
| 3 | 1.2 / 17.4 / 46.5 | 16.8 | 1.2 / 17.6 / 46.5 | 17.8 |

The tag `baseline` with `textbook`, and `6d532e5` (0.1.0) with `default`, on an 8 vCPU VM:

| Run | `baseline`: TTFT p50 / p95 / p99 | p99 excess | `default`: TTFT p50 / p95 / p99 | p99 excess |
| --- | --- | --- | --- | --- |
| 1 | 5.3 / 24.2 / 50.6 | 25.2 | 1.2 / 17.6 / 46.5 | 17.0 |
| 2 | 5.3 / 23.4 / 50.6 | 32.7 | 1.2 / 16.7 / 46.5 | 16.0 |
| 3 | 5.3 / 24.4 / 50.6 | 25.4 | 1.2 / 16.5 / 46.5 | 15.9 |
