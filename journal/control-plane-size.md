# The size of the control plane

**Aim.** Fewer lines than 0.7.0. **It is not met:** without tests and new features, the control plane is 30 % larger: 31,600 product lines against 24,318. The tables are from 170 lines earlier.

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

| Subject | 0.7.0 | Now | Difference | What requires it |
| --- | --- | --- | --- | --- |
| The log: entries, register, sync machine, blobs, segments | 0 | 5,492 | +5,492 | [L39](bugs/L39-edit-on-blank-cards.md) and [L40](bugs/L40-names-on-old-backups.md) need entries with parents. Texts on flash ([H21](bugs/H21-memory-with-f16.md)) need blobs that arrive apart from their entries, may be unreadable, and resume from another holder |
| Freshness, guards, the quorum and the operator's steps | 2,283 | 3,483 | +1,200 | A fixed quorum must be filled, handed over and recovered. The check that it replaced had no set to maintain |
| Templates and their history | 769 | 1,326 | +557 | Concurrent values stay stored and flagged, and a rollback must choose among them |
| Readers of old records | 98 | 548 | +450 | Every stored file of 0.4.0 to 0.7.0 opens, and is now converted |
| Names | 1,641 | 1,987 | +346 | They outlive a revocation ([L52](bugs/L52-revocation-deletes-names.md)), within a quota that all replicas apply alike |
| Transport, congestion and neighbors | 8,993 | 9,218 | +225 | The design keeps them. Version negotiation and idempotent handshakes are new |
| Links, joins, comparisons and the gate | 5,761 | 5,648 | -113 | The design keeps the comparison, the ring and the search |
| The tree | 1,718 | 1,566 | -152 | The design keeps it |
| Records | 3,055 | 2,172 | -883 | Members, revocations and advertisements |

## Why the estimate was wrong

The review expected 5,000 lines less. It assumed bounded staleness without a quorum, an idle mesh that compares every ten minutes, and a log that replaces the records' replication.
The design that was built has a quorum with reconfiguration, and keeps the comparison, the ring, the tree and the searches. Members, revocations and advertisements are still records.
So the log, with blobs on flash, differences and resumable downloads, was added to the records, and replaced only their templates.

The gap is 7,100 lines. Deleting the tree, the circuit breaker, the pacing of first contacts, the packet copies and the readers of old records would remove about 3,100, and each has a measurement or a promise against it:
the tree cut a cold start [from 179 to 53 packets/s](record-broadcast.md), and the others answer [H20](bugs/H20-power-cut-under-hwmp.md), [P58](bugs/P58-outage-of-all-radios.md), [lossy joins](lossy-joins.md) and the upgrade.

## What was deleted

The rebuilding of closures and their set of records, which is less than [the roster](roster.md) added.
Four size thresholds and two functions without a caller went later, which is 30 lines. The sizes in the tree's announcements and its second chunk message would save about 50 more.

A search for repeated runs of six lines found one identical pair in the four crates, a list of parameters. The other 46 pairs match only in shape, and the largest are lists of constants.
Three public functions remain that only tests call: `catch_up`, `count_periodic_packets` and `iter_datagram_packets`.

## Size thresholds

These rules now apply at every size. With them, all 280 simulated mesh tests pass, and the staggered boot of 200 boxes has the same count of floods as before.

- The sweep after a silent start.
- The pacing of a revocation's download.
- The search after an address change.
- The batches of pings.

Each other threshold was switched off, so that a small mesh followed the rule of a large one:

| Rule that begins at 200 boxes, or as stated | Measurement without the threshold |
| --- | --- |
| The pacing of first contacts | A renumbered small mesh forms again after 107 s, of the 90 s that `join_address_is_enough_to_form_the_mesh_again` allows |
| Expecting congestion after a start | Three boxes are no neighbors after 5 s (`three_boxes_become_neighbors_within_seconds`) |
| The circuit breaker | Among 20 boxes, `box_that_probes_for_neighbors_is_offered_a_recent_revocation` fails |
| The tree | A burst of records misses its 30 s (`burst_of_records_is_batched_on_distant_links`). An earlier trial failed four tests |
| The ring's rate, and its yielding to congestion | All mesh tests pass. But the mesh of 200 forms with another timing, and in `staggered_boots_with_dead_boxes_cause_few_path_discoveries` one catalog then lacks the block of the corner box that boots last. That box probably needs most of its 30 s for one path discovery per distant neighbor; it was not traced |
| The delay of a successor's first sync | One test fails, but only its precondition: a slow group gets a text that it must lack. So no measurement forbids the removal |
| Six peers in the first round of a search (up to 9) | No test fails. Kept by reasoning: three boxes that missed one revocation could [draw only each other](sync.md) |
| The summaries' dense attempts (up to 25) | In a larger mesh they gave [261 packets/s instead of 174](bugs/P96-dense-attempts-flood.md). A small one needs them for [P53](bugs/P53-sudden-heavy-loss.md) |

The other uses of 25 tell a box that has yet to download the member list from one that has.

## What could still go

- Revocations could be entries, with the roster's listing. That would end `Confirm`, their second path through every command, and the operator's file of them: about 200 lines.
- The log and the records each have a store of segments and a table of retry policies: about 300 lines.
