# One sync protocol

## Problem

In 0.7.0 a template reached a box by a push, by the broadcast tree, by the tree's fallback pushes, by four kinds of comparison, or by a check's download. Which one ran depended on the size of the mesh.
The text was part of its record, so a box behind a slow link learned of an edit only with the whole text. That needed proofs and notices of their own, and every revision stayed in memory.
The [register](register.md) separates an entry of about 270 bytes from its blob. Both had to spread within the old tests' budgets: under 10 packets per box for a text of three chunks, and under 12 for an edit.

## Design

- **Entries** are pushed over the existing links, and every push and comparison carries a digest of the whole set. An unknown digest causes a pull, which compares ranges of IDs with a fanout of 32.
  The digest is a hash of the sorted IDs, because a member could sign entries whose XOR equals that of the operator's.
- **A failed link** is retried by the records' comparison, which carries the log's digest. A second retry loop would double the path discoveries for every dead box.
- **Blobs** are pulled in windows of eight chunks. A box holds an entry back for up to 2 s, so that one push usually offers both.
  The digest's packet lists the blobs that a box lacks, with the age of their last offer. That shows who is a holder, and replaces the edit notices.
- **An encoding** is the difference from a base that the requester names, or else from a similar text that the origin finds by MinHash. It is deterministic, so the chunks of several holders add up.
  If their sum is invalid, each holder's chunks are kept apart from then on.
- **Flash** has immutable segments, merged like a binary counter, and one file per blob. A segment lists the earlier ones, so a box that has lost one stops voting.

`SyncMachine` and `BlobDownloads` perform no I/O and take the time as a parameter. The first is generic over the item's ID.

## Results

600 boxes that run only the mesh, in the simulator's `building`, seeds 1 to 3, once with free routing and once with `HwmpConfig::PRESCRIBED`. Each cell is the range of those six runs.
Texts are random letters. 0.7.0 had its tree built. A delay runs from the start of the command until it has returned and the last box has the text. Packets exclude the periodic ones.

| | Packets per box, 0.7.0 | Now | Delay (s), 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| Idle, whole mesh per second | 54.7 to 55.3 | 54.7 to 55.6 | | |
| New text of 5 KB | 9.8 to 13.8 | 10.5 to 10.8, once 20.6 | 3.8 to 5.7 | 3.5 to 4.4, once 13.6 |
| New text of 30 KB | 31.2 to 42.7 | 28.2 to 29.9 | 7.6 to 9.9 | 8.4 to 10.4 |
| Edit of that text | 6.7 to 6.8 | 8.3 to 8.5 | 0.7 to 6.5 | 2.2 to 6.1 |
| 5 KB after a fifth of the boxes failed | 32.4 to 33.1 | 29.4 to 30.0 | 7.9 to 22.4 | 10.8 to 16.2 |

An edit costs a quarter more than over the tree, and its command waits for nine boxes instead of three. The run with 20.6 packets was not traced.

`test-mixed-mesh.sh` upgraded eight real processes of 0.7.0 one at a time, on a loaded machine. In three runs, all of 1,136 to 2,034 prompts got the expected answer. Two of each run took over 2 s, and the slower one 17 to 19 s.

## What each step gained

200 boxes, one seed, entries appended without a quorum. Cells are packets per box and text.

| Version | 5 KB | Edit | 7 KB every second | 20 texts at once on 2 Mbps: seconds to the last box |
| --- | --- | --- | --- | --- |
| Every push has a response | 12.7 | 10.6 | 10.3 | 74 |
| A crossing push or a blob's request acknowledges it; four chunks per request in congestion | 10.5 | 8.9 | 8.6 | 82 |
| Pushes end stale links; nearby holders displace distant ones | 9.6 | 8.1 | 8.5 | 32 |

- I expected six packets for the links, and measured 8.5. About 80 of 280 distant pushes exceeded the ring's 200. I attribute them to links whose `Unlink` was lost, which only a record's push used to repair.
- I took the slow burst for a lack of airtime, and a larger window did not help. 95 % of the texts had arrived after 30 s. The tail ended once a nearby holder could displace a distant request that was waiting for its permit.
- With a quorum, that burst failed altogether: each of 20 commands read, polled and sent its text to each of 15 members. Concurrent merges now share their requests, one poll covers all entries, and members take texts from their neighbors.
  That gave 426 packets per box. Offering the blobs of 1.5 s in one push gave 381.
- 30 texts a minute apart took 288 to 308 packets per box on different builds, against a budget of 300. A distant link now pauses after five pushes, which gave 270. The table of 600 boxes predates that.

## What else failed

- A request was charged for a whole window, so a joining box waited 0.5 s for each text of 30 bytes on a loaded machine.
- Five parallel downloads at 100 kbit/s timed out behind each other, and two requests got a 503. Any arriving chunk now extends the others' timeouts.
- At 90 % loss, a join stopped repeating its packets once the member list was complete, before it had the texts.
- After one failed read, a box reported a blob as missing and never read it again, although it could be the last copy. It now retries.
- A stray file with the highest index made each save delete the segment that it had just written. The records' storage had the same fault.
- A starting box of up to 25 asked six members for revocations, because three that had missed one could draw only each other. Among 22 boxes on 0.5 Mbps, catalogs then took over 60 s instead of 24 s. Only meshes of up to nine ask six now.
- Segments first had a plain checksum. An imported entry has no signature, so a box that was moved to another building would have loaded its old templates there.

## Records on the same protocol

Revocations, closures, members and advertisements still had a push queue, a pull queue, three comparisons (`Compare` with buckets, `ListRevocations`, `QueryChanges`), and four loops that chose peers.

- They are now four sets, each with a `SyncMachine`, and share the log's listing and paged download. Their IDs have 8 bytes, so a listing has a fanout of 128, and one request lists several ranges.
- One `Compare` carries the digests of the first sets, and each end pulls. No box offers what a peer lacks.
- A set is pulled from a peer only after that peer's earlier sets. An order across peers was rejected on paper: one slow peer could then delay all members, and a timeout would drop advertisements whose signers are unknown.
- Every box used to sample eight or more members after each revocation. Now it asks its successor, and searches only if it has heard fewer than three peers since, or eight successors are silent.
- The periodic comparison and the ring are part of the reconciler, which takes the time as a parameter. They walk the member list without copying it. The local period after a start scales with the mesh, instead of beginning at 200 boxes.

Simulator, one run each unless stated:

| | Before | After |
| --- | --- | --- |
| Fuzz seeds 0 to 299: worst revocation; worst recovery from a power cut | 13.0 s; 32.2 s | 12.0 s; 32.6 s |
| The same: seeds that fail | 0 | 1, which also failed without this change ([P110](bugs/P110-half-of-a-publication.md)) |
| A revocation on sides of 2, 10 and 24 among 200 boxes | 5.2, 9.7, 9.3 s | 6.0, 7.9, 11.7 s |
| The same after the partition changes, sides of 40, 21 and 5 | 2.1, 2.4, 2.1 s | 0.2, 6.8, 21.7 s |
| A revocation whose push is lost, behind a minute of downloads, three seeds | 3.7 to 5.5 s | 0.3 to 0.6 s |
| A revocation on random sides of 2 to 300 among 600 boxes, worst of 35 trials | 33 s, on an earlier build | 37 s |
| Three saved cases of 600 boxes with slow links, lossy joins and closures | Not repeated | No violation |
| A closure among 100 boxes | 1,207 packets | 972 |
| 100 boxes join at once | 22 s, 14,423 packets | 28 s, 13,574 |

### Formation

1,200 boxes that run only the mesh, four starts a second: `zone_of_1200_boxes_forms_within_ten_minutes`. 0.7.0 took 747 s and 2.0 million packets in the lab.

| Version | Seconds | Million packets |
| --- | --- | --- |
| The new protocol | 625 | 1.61 |
| Members are pushed after 4 s instead of 12 s | Over 580 | Over 1.62 |
| A joining box samples 28 members instead of 14 (kept) | 440 | 1.30 |

I took the tail for the sum of the push delays. But a tenth of the boxes still listed only themselves 100 s after the last start: the downloads over long links had filled the relays to the join address.

### Tests that passed by their seed

Seven simulated tests failed after this change. Each was run with 8 or 12 other seeds of the boxes' generators, on the commit before it too.

| Test | Failures before | Cause and fix |
| --- | --- | --- |
| `distant_neighbor_is_current_after_a_heal` | 12 of 12 | After a minute without a response, a box sent one attempt in 15 s to a neighbor whose pings it heard. It now keeps its rate on a path that needs copies: 0 of 12 |
| `first_delta_crosses_a_near_link_that_begins_to_lose_90_percent` | 2 of 12 | 73 attempts fail for one of its 440 deltas in five runs. A small mesh now makes 110 |
| `box_that_reaches_only_one_distant_member_marks_a_replaced_text` | 2 of 12 | A read counted attempts from the outage as round-trip time, and waited a second beyond its quorum |
| `box_without_the_dictionary_gets_the_whole_batch` | 1 of 12 | A distant peer delivered the entries, and the nearby offers were forgotten. Those peers are now holders of the blobs |
| `boxes_that_change_their_model_find_each_other_without_a_search` | 0 of 12; 3 of 12 after | The test counted another box's probe as a search |
| The expected failure of P116 | Passed in 12 of 12 | It reproduces only with one seed |
| `one_off_templates_of_one_member_take_a_bounded_share_of_the_background_budget` | 2 of 8 | Not traced |

Two more failed after the next change of timing. In one, a running quorum member lost all four probes and was replaced, which cost 11 packets per box; it now gets ten.
The other had a control case that an isolated box's own comparisons could fail.

### Size

The aim was fewer lines than 0.7.0, about 5,700 less. This change deleted 1,900 and saved only 420: each rule for selecting peers answers a saved case, and is as long without `await` as with it.
Splitting `Mesh`, which had methods in 24 files and now has them in 6, and opening the import cycles added about 500 lines of imports and wiring.

## Not done

- The log and the records still have a table of retry policies each, and separate `Push` and `List` requests. The log's carry blob notices and the voter's state.
- The tree, the ring's rate, the pacing of first contacts and the circuit breaker still [begin at 200 boxes](control-plane-size.md).
- The roster has since [moved into the log](roster.md).
