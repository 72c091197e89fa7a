# The size of the control plane

**Aim.** Fewer lines than 0.7.0. **It is not met:** without tests and new features, the control plane is 29 % larger.

## Method

All `.rs` files under `src/` of `kvmesh-net`, `-control`, `-log` and `-records`. Both versions have rustfmt's defaults.

- **Product lines** omit files named `tests.rs` or `test_support.rs`, directories named `tests`, and each file's rest from its first inline test module or unindented `#[test]`.
- **Code lines** also omit blank and comment lines. **Words** are the matches of `\w+` in those, which no layout changes.
- **New features** are the paths that match `gateway|zones?\.rs|client_profiles|rollout`. Their few lines in other files count as old.

| | 0.7.0 | Now | Now, without new features |
| --- | --- | --- | --- |
| All lines | 25,598 | 37,072 | 34,914 |
| Product lines | 24,318 | 33,237 | 31,440 |
| Code lines | 19,784 | 27,049 | 25,559 |
| Words | 70,522 | 97,555 | 91,815 |

Product lines by the subject of each file:

| Subject | 0.7.0 | Now | Difference |
| --- | --- | --- | --- |
| The log: entries, register, sync machine, blobs, segments | 0 | 5,492 | +5,492 |
| Freshness, guards, the quorum and the operator's steps | 2,283 | 3,483 | +1,200 |
| Templates and their history | 769 | 1,326 | +557 |
| Readers of old records | 98 | 548 | +450 |
| Names | 1,641 | 1,987 | +346 |
| Transport, congestion and neighbors | 8,993 | 9,218 | +225 |
| Links, joins, comparisons and the gate | 5,761 | 5,648 | -113 |
| The tree | 1,718 | 1,566 | -152 |
| Records | 3,055 | 2,172 | -883 |

## Why the estimate was wrong

The review expected 5,000 lines less. It assumed bounded staleness without a quorum, an idle mesh that compares every ten minutes, and a log that replaces the records' replication.
The design that was built has a quorum with reconfiguration, and keeps the comparison, the ring, the tree and the searches. Members, revocations and advertisements are still records.
So the log, with blobs on flash, differences and resumable downloads, was added to the records, and replaced only their templates.

The gap is 7,100 lines. Deleting the tree, the circuit breaker, the pacing of first contacts, the packet copies and the readers of old records would remove about 3,100, and each has a measurement or a promise against it:
the tree cut a cold start [from 179 to 53 packets/s](record-broadcast.md), and the others answer [H20](bugs/H20-power-cut-under-hwmp.md), [P58](bugs/P58-outage-of-all-radios.md), [lossy joins](lossy-joins.md) and the upgrade.

## What was deleted

The rebuilding of closures and their set of records, which is less than [the roster](roster.md) added.
The sizes in the tree's announcements, its second chunk message and five size thresholds would save about 80 lines more. That change is [not merged](bugs/S28-late-revocations.md#open-five-round-trips).

A search for repeated runs of six lines found one identical pair in the four crates, a list of parameters. The other 44 pairs match only in shape, and the largest are lists of constants.
A search for public items without a caller outside the tests found four.

## Size thresholds

Each was switched off for the simulated mesh tests: the first two rows together for all 289, and the others alone for the 238 fast ones.

| Rule that began at 200 boxes, or as stated | Tests that failed | Result |
| --- | --- | --- |
| The ring's rate, and its yielding to congestion; the sweep after a silent start; the pacing of urgent downloads; the address search (26) | 0 | Removable. 300 fuzz seeds passed without them |
| The delay of a successor's first sync; batches of pings | 1; 0 | Kept. The second serves only 802.11s among hundreds of boxes |
| The circuit breaker | 1 | Kept |
| Expecting congestion after a start | 2 | Kept |
| The tree | 4 | Kept. A flood is faster than a batch |
| The pacing of first contacts | 0 | Kept, because it would delay a small mesh's first read. That delay was not measured |
| Six peers in the first round of a search (up to 9) | 0 | Kept: three boxes that missed one revocation could [draw only each other](sync.md) |

The other uses of 25 tell a box that has yet to download the member list from one that has. The summaries' dense attempts also end at 25 boxes, and were not tried.

## What could still go

- Revocations could be entries, with the roster's listing. That would end `Confirm`, their second path through every command, and the operator's file of them: about 200 lines.
- The log and the records each have a store of segments and a table of retry policies: about 300 lines.
