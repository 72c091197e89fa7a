# Distributing a rollout's files

All figures are from the simulator, with links of 2 to 8 Mbps and 2 % loss. "Domain" is the time for which the busiest radio waits for chunks, as the lab counts it: every frame with an end in its range.

## Problem

A model of 380 MB had to be carried to each box. Sent from one box to each of 600, it would cross about ten hops each time, and the origin's domain would need 600 × 470 s: a month at a tenth of the airtime.

## Roofline

Each box must receive one copy, at best over a link of 7.4 Mbps with 200 µs per frame: 24.7 s for 20 MB. Broadcast is not allowed.

| Bound | Downloads that an inner radio of `building` waits for | 20 MB at 10 % | 380 MB |
| --- | ---: | ---: | ---: |
| The target's: the radios in its range | 26 | 6,430 s | 34 h |
| With both ends of each frame, as in the link model | 34 | 8,400 s | 44 h |

The first row omits the uploads of those 26 radios to boxes outside the range. A frame between adjacent boxes occupies 34 radios, so no unicast protocol averages fewer.

## Design

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What a box records | A bitmap of chunks; nothing | Nothing. Chunks come in order, and one is present if it passes verification. One loop then resumes and repairs, and no order of lost writes can mislead it. The price is one read of the file at each start |
| Proofs | A list of hashes, fetched first; a bao tree; a bao slice per chunk | The slice, stored as it came in a second file (0.6 %). Serving is two reads, and memory is a few chunks. Only the command builds the tree, with 0.5 MB per GB |
| The file on flash | A file per chunk; range writes in place | In place, because the engine maps one file, and joining chunks would double the space and the writes |
| Who has a chunk | Advertising each chunk; asking | Asking. A box remembers up to three sources, and selects them again every 16 chunks. It announces itself to its neighbors only when it starts or resumes, which ends their backoff |
| Cycles among sources | Depths in a tree; the order of events | A box selects sources before it stores a chunk, so whoever has that chunk is not downstream of it |
| The operator's upload, and USB | A path that the server reads; chunks over HTTP | The same chunks over HTTP, for both. The signed hash authorizes them, the service needs no access to the drive, and a repeated command resumes |
| Zones | The command uploads to each; gateways pull | Gateways pull, so a zone that is added later gets the file too |
| The pace | The background pacer's budget; a budget of its own | Its own. The pacer also limits packets, to 0.36 a second per box, and a chunk has 116 |
| A slow link | Charged in full; charged like the box's best links, up to 3 times | The latter. The pipeline runs at the pace of its slowest cut, such as the gap between two buildings |
| Prompts | Priorities in the transport; yielding at both ends | A box neither requests nor serves a chunk while it transfers blocks, and the transport's congestion signal delays requests. With sharing off, prompts defer no disk operation of a chunk, so packets reveal none |

A box waits `downloads on its channel × a chunk's time / share` between chunks. The chunk's time is the shortest of the last 16, because contention only lengthens a transfer.

## Steps

600 boxes, seed 1, one run each. 4 MB are 31 chunks, and their first bound is 1,290 s. Commits are named by subject.

| Step | Boxes with the file after 2,790 s | The last | Domain per chunk |
| --- | ---: | ---: | ---: |
| A holder sends a requested chunk as soon as it has it; the pacer's count of radios (`Distribute a rollout's files…`) | 391 | | |
| The requester asks again; the shortest time is charged (`Ask a source again…`) | 400 | | |
| One channel only if six of eight landmarks are near (`Count the whole mesh…`) | 600 | 2,449 s | 8.1 s |
| The same, asking ten times as often, which is close to the first row's protocol | 600 | 2,434 s | 8.3 s |
| Sources selected every 16 chunks instead of 128, one source | 600 | 2,430 s | 7.7 s |
| Up to three sources in turn (`Alternate among…`) | 600 | 2,234 s | 7.6 s |
| The same, with sources up to 25 % slower than the best instead of 12 % | 600 | 2,144 s | 8.0 s |
| The same, selected every second chunk, for 70 % more control packets | 600 | 2,185 s | 7.2 s |

Those runs assumed 34 downloads per channel. With 20 MB, that took 10,236 s at a domain of 11.2 %, and 10,328 s at 10.3 % while a fifth of the boxes failed.
The busiest radio hears about 41 downloads and not 34, because the sources form an irregular graph. The product assumes 42, so that it keeps its share there too.

## Results

Seeds that were not tuned on, at the default share. A fifth of the boxes are killed or lose power for good during the first 6,430 s. In the zones, one gateway of each fails too. No run had a violation, and every surviving box got the file.

| Workload | Seed | Median; last box (s) | Against 6,430 s | Against 8,400 s | Domain | Copies per box; most from one holder |
| --- | --- | --- | ---: | ---: | ---: | --- |
| `rollout` | 101 | 11,717; 13,091 | 2.04 | 1.56 | 8.0 % | 1; 3.1 |
| | 102 | 11,862; 12,813 | 1.99 | 1.53 | 8.2 % | |
| | 103 | 11,956; 13,780 | 2.14 | 1.64 | 7.8 % | |
| `rollout-zones`, 1,500 boxes | 101 | 12,156; 13,772 | 2.14 | 1.64 | 7.9 % | 1; 6.2 |

**The target of 1.5 is missed against both bounds.** Against the second, three causes remain:

- A chunk takes 0.185 s and not 0.162 s: headers, acknowledgments, 2 % loss, and links below 7.4 Mbps.
- All boxes keep the pace that the busiest domain allows before any box fails, which is a fifth slower than a typical domain would allow.
- The last box ends 8 to 17 % after the median, mostly because its best neighbors have failed, and it is charged for its slower links.

[No pace can meet the target](#why-no-pace-meets-the-target) with this transport.

**A real model.** The median box takes 77 s per chunk and the last up to 90 s, so 380 MB take 62 to 72 hours. That is extrapolated, not run. `--airtime-percent` divides it, and a USB drive at several boxes does not.
On `flat`, every box assumes one channel for all 600, so the same model would take a month. That was not run.

**Memory.** While one real process received 1 GB from the command in 34 s and served chunks to another, its anonymous memory rose from 2.6 to 4.4 MB. The command's peak was 31 MB.

**The peak.** p99 excess in seconds with SmolLM2's profile, without and with a rollout that starts 300 s earlier (`rollout-at-peak`, and the same record in `peak`). The target is a rise of at most 10 %. These runs preceded the staging of copies in files.

| Workload | Seed 101 | 102 | 103 |
| --- | --- | --- | --- |
| `default-cache` | 0.83; 0.83 | 0.76; 0.75 | 0.75; 0.71 |
| `peak`, with 48 MB, whose prompts often fetch | 5.60; 5.90 | 5.76; 6.09 | 5.63; 5.77 |

On seed 101 the rollout added 12 control packets/s.

**The switch.** `model-switch`, seed 1, has 1,500 prompts an hour, SmolLM2's profile and 1 GB. Each box restarts for 20 s in its turn, without waiting until it is idle, and loses its cache. That run preceded the staging of copies in files.

| TTFT (s) | Prompts | p50 | p95 | p99 | Maximum |
| --- | ---: | ---: | ---: | ---: | ---: |
| The half hour before | 797 | 0.4 | 1.1 | 3.9 | 11.8 |
| The 4.5 hours from the entry | 7,405 | 0.4 | 4.1 | 8.7 | 23.4 |
| Of those, with the published template | 3,622 | 0.3 | 0.6 | 0.9 | 6.6 |
| Of those, with a marked one | 2,744 | 0.9 | 7.0 | 11.6 | 23.4 |

Nine prompts met a restart. The waits had not recovered at the end, because boxes copy the library again. Control traffic averaged 248 packets/s and 3.6 % of the busiest domain, and reached 469 packets/s in the first five minutes.

## Why no pace meets the target

The target is 9,645 s, in which a share of 10 % is 965 s of airtime. In five runs of `rollout` with four pacings, the busiest domain needed **1,078 to 1,096 s** for its chunks (`busiest_domain_airtime_s`).
So even a pace that kept that domain at exactly its share from the first second to the last would take 10,780 s, or **1.68** times the target's roofline.
That roofline counts 26 downloads of 24.7 s. The measured airtime equals 38 of 28.3 s, despite the failures: it also defers to its boxes' uploads, and a chunk has headers, acknowledgments and losses.
Only 11 % less airtime would close the gap, which is nearly all of those three. Broadcast would, and is not allowed.

Two changes tried to close the remaining gap between 2.0 and 1.68:

- **Credit** (7d48ab19). A box that has waited for a source makes up at most 24 chunks, at most 25 % faster.
- **Shortest time** (03e1efaf). A box is charged its shortest chunk time of the whole download, at most 20 % below the current one, because failed neighbors also leave the channel.

The share must also hold while no box has failed, so each has a second run: the first 5,000 s of the same workload without its faults. The last column scales the last box's time to a share of 10 % in that run.

| Pacing | Seed | Median; last box (s) | Against 6,430 s | Busiest domain, without failures | The last at 10 % (s) |
| --- | --- | --- | ---: | ---: | ---: |
| As shipped | 1 | 11,921; 13,947 | 2.17 | 9.5 % | 13,220 |
| | 101 | 11,717; 13,091, from the table above | 2.04 | 9.3 % | 12,170 |
| Credit | 1 | 11,443; 12,514 | 1.95 | 10.02 % | 12,530 |
| | 101 | 11,495; 12,085 | 1.88 | **10.5 %** | 12,680 |
| | 102 | | | **10.5 %** | |
| Shortest time | 1 | 11,310; 12,434 | 1.93 | | |
| Both | 1 | 10,897; 11,961 | 1.86 | **10.5 %** | 12,530 |

**The busiest domain is at 93 to 95 % of its share until boxes fail,** and both changes gain their 8 to 14 % mostly by exceeding it. At an equal share, the credit is 5 % faster on one seed and 4 % slower on the other, so both were reverted.
With it, that domain also carries 1 to 7 % more airtime per copy, probably because boxes that catch up all turn to the most advanced source. The p99 excess of `peak`, seed 101, rose from 6.31 to 6.46 s with a rollout that had it.

A pace that follows the failures was compared only on paper. The last box is the one around which none failed, so a local count does not help it. A mesh-wide count would exceed the share wherever failures are uneven, as when one floor loses power.

## Wrong guesses

- **The last boxes had waited for a source.** In the traces, most had few waits, and a constant interval of 83 to 94 s after their neighbors' failures, against the median's 75 s.
- **Contention.** A third of the boxes were 3 to 9 times too slow, and I blamed the waves in which pushed chunks cross a neighborhood. Replacing the push changed nothing.
  Their intervals were constant: the pacer estimates the radios in range from the share of near landmarks, and gave them 100 to 300. Asking again stayed, because a holder then keeps no waiting streams.
- **Several sources would even out the domains.** They gained 1 % of airtime. They stayed because one slow source no longer sets a box's pace, which gained 8 % of time.
- **The neighbors' estimates would show a degraded link.** They come from old probes, so a box kept such a source. Four chunks in a row at a third of the estimate now demote it. The results above precede that change.
