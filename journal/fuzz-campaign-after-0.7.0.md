# The fuzz campaign after 0.7.0

All runs used release builds on eight cores of a machine with a load average of 40 to 100. **A** is `cc81a242`, and **B** is `3629c297`. B lacks the fixes of P265 and X266.
The goal was 10,000 small seeds, 5,000 with `hwmp`, 40 large ones and 20 with `hwmp`. A small seed takes 2 to 3 s and a large one 3 to 5 minutes, so the large ones were [completed on separate machines](limits.md#random-faults-at-full-size). The two builds have 10,200 small seeds together, and 5,200 with `hwmp`.

| Build | Options of `kvmesh-lab fuzz` | Seeds | Count | Failed seeds |
| --- | --- | --- | --- | --- |
| A | | 60000..61500, 64000..65500 | 3,000 | None |
| A | `--routing hwmp` | 61500..62500, 67000..69200 | 3,200 | 61575, 68678, 69087 |
| A | `--estate` | 62500..62700, 63100..63700 | 800 | 62686, 63368, 63372 |
| A | `--rollout` | 62500..62700 | 200 | 62660 |
| A | `--collusion` | 62500..62700 | 200 | 62696 |
| A | `--nodes 600` | 63000..63003, 63020..63032 | 15 | 63029 |
| A | `--nodes 600 --routing hwmp` | 63010..63015, stopped there | 5 | **All** |
| B | | 81000..84200 | 3,200 | 82012 |
| B | `--routing hwmp` | 90000..91000 | 1,000 | 90485, 90519, 90657 |
| B | | 84200..88200 | 4,000 | 84998, 85034 |
| B | `--routing hwmp` | 91000..92000 | 1,000 | 91403, 91453 |
| B | `--estate` | 80000..80300 | 300 | None |
| B | `--rollout` | 80300..80600 | 300 | 80398 |
| B | `--collusion` | 80600..80900 | 300 | None |
| B | `--nodes 600` | 69600..69616 | 16 | 69611 |
| B | `--nodes 600 --routing hwmp` | 69500..69505 | 5 | 69501, 69504 |
| Between them, debug | `--clients` | 66000..66600 | 600 | 66033, 66077, 66203, 66212, 66237, 66270, 66475 |

No seed had a wrong text, a leak, or a lost block or entry.

## Every failure

| Seeds | Report | Result |
| --- | --- | --- |
| 50866, from an earlier run | A saved block removed | [X260](bugs/X260-restored-damaged-file-fills-the-cache.md), checker |
| 68678 | A saved block removed | [X266](bugs/X266-power-cut-interrupts-a-slow-group.md), checker |
| 62696 | A confirmed staging missing | [P261](bugs/P261-lost-staging-hides-the-staged-text.md), fixed |
| 62686, 63368, 63372 | Confirmed edits missing | [X262](bugs/X262-concurrent-staging-in-another-zone.md), checker |
| 61575 | A prompt 0.52 s late | [P263](bugs/P263-second-read-waits-for-the-disk-again.md), fixed |
| 69087, 82012, 90657 | Prompts 0.53 to 0.83 s late | [P265](bugs/P265-renamed-blocks-are-read-twice.md), fixed |
| 84998 | A box is current without a confirmed change | Its join address had a blank disk, as in [W350](bugs/W350-blank-join-address.md) |
| 91403 | A prompt 0.62 s late | Passes with P265's fix |
| 90519, 85034 | A prompt 0.52 to 0.53 s late | [P268](bugs/P268-queued-prompt-on-slow-flash.md), **open** |
| 90485, 91453 | Late signatures | [P269](bugs/P269-late-signatures-in-a-mesh-of-four.md), **open** |
| 80398 | Catalogs over 45 s late | [P267](bugs/P267-rollout-delays-catalogs-on-slow-links.md), **open** |
| 63010 | Nothing is delivered for 300 s | [H264](bugs/H264-collapse-after-first-joins.md), **open**, also on B |
| 62660 | Catalogs 3 s late | P6: the restarted box verified the block after 31 s, on flash with 197 ms per operation and 29 % read errors. With a tiny rollout, the worst catalog takes 28 s |
| 63011 to 63014, 69504 | The worst catalog takes 34 to 63 s. Late signatures in 63012 | **Not traced.** They resemble H44 |
| 69501 | The worst catalog takes 181 s; late signatures; a damaged block in a summary after a restart | **Not traced.** That summary arrived before the restarted box had announced any block, and nearly equals its last one before the kill. So it probably waited 73 s in the radio for a path |
| 63029 | Catalogs 17 to 24 s late within a new partition, with a third of the boxes at 0.5 Mbps | **Not traced.** It passes on B, with 17 s, which may be timing |
| 69611 | One catalog 0.1 s late, during a one-way partition | **Not traced** |
| 66033 | A 404 and a 503 for a confirmed template | Two of three boxes had blank disks, and the third was cut off. That exceeds the promise's one old card. The checker still reports it |
| The other `--clients` seeds | See below | Checker |

## The objection to `204c96b8`

A prompt is now excused only for its own template wait, or for the engine time of a withheld answer. A cut-off box may answer with a 503 only if it may lack the template. Those rules uncovered no fault of the product. The fresh seeds showed these gaps of the checker:

| Seeds | Gap |
| --- | --- |
| 66077 | My first rule took a restored publisher for connected to itself |
| 66212, 66237 | A new box that cannot reach its join address lacks the template too |
| 66203 | The partition ended less than 2 s before the 503 |
| 66270 | A revocation that was lost on the revoked box counted as a cut of its links, so `is_template_current` seemed wrong |
| 66475 | The withheld answer was a later prompt's, which preempted the delayed one |

## The soak

`kvmesh-lab soak --nodes 200 --days 7` on A had no violation, in 35 minutes. It was not repeated on B.

| Day | 1 | 2 | 4 | 7 |
| --- | --- | --- | --- | --- |
| Mean heap (KB) | 2,055 | 2,217 | 2,075 | 2,079 |
| Flash writes (MB) | 284 | 152 | 147 | 135 |
| Control airtime (%) | 0.51 | 0.45 | 0.45 | 0.44 |

Its writes stay far below the budget of 940 MB a day, so it does not test that limit.

## Confirmed changes on real processes

`fuzz_confirmed_changes.py` found no violation in ten minutes on six processes: on A with seed 1 (146 confirmed commands, 11 restored disks), and on B with seed 2 (206 and 21).
