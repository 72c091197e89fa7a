# One control plane

All figures are from the simulator with the stand-in engine, on `building`, unless they say otherwise.

## Problem

In 0.5.0, sessions, links, the neighbor set and the retry history each decided who is alive. Twelve files had a formula for a
growing interval. A revocation had nine triggers, spread over three tasks and four call sites, and 15 files of `mesh` imported
each other. A fix for one seed could not be confined, or tested without a simulated mesh.

## What was built

| Part | Replaces | Left as it was |
| --- | --- | --- |
| `PeerTable`: receive time, outage, round trip and attempts per peer, with change events | The receive times of links, their round trips, the neighbors' outage map and retry history, and the polling between them | A link's count of failed syncs, the queueing delay estimator, the template check's own progress |
| `Backoff`: one rule, and every protocol's parameters in one file | Twelve formulas, with the same intervals | Summary attempts, pings and loss probes, whose rates follow evidence of loss and not the attempt count |
| `Reconciler`: `handle_message`, `handle_timeout`, `poll_transmit`, under the mesh's driver | Two sampling tasks, a pause watcher and four comparison triggers | Syncs, downloads, joins and template checks, which remain tasks; summaries, which had a state machine already |

Its one rule is: on contact, compare revocations unless the peer has acknowledged the current ones. Pushes, the retries of failed
links, and peer sampling remain, because they reach peers that make no contact. The wire format is unchanged.

Options that were rejected on paper:

- **Every datagram is a contact.** After a power cut, each of 7,200 pairs of neighbors would compare. A contact is a request for
  records, a message of neighbor discovery, or a recovery.
- **A link is down whenever its peer is unreachable, and the reverse.** A running box refuses a sync until it has caught up, and
  its summaries would then get one attempt instead of ten. A failed link marks its peer unreachable only after 15 s of silence.

## Size

| Lines under `src/`, unit tests included | 0.4.0 | 0.5.0 | Now |
| --- | --- | --- | --- |
| `kvmesh-net` | 13,037 | 17,323 | 12,583 |
| `kvmesh-records`, `kvmesh-control`, and two files in `kvmesh-platform` | | | 5,925 |

`kvmesh-net` shrank because code moved. The sum grew, by file headers and imports, 150 lines of new tests, and the release's new features.
The review had estimated that one state machine would save 1,500 lines. It saved none: the sampling rules, each of which answers a
saved case, are as long without `await` as with it.

## Did it cost robustness?

Three large cases are close to their deadlines, so one run says little. Each was run with all times shifted by 13 to 52 ms. The
table has the worst delay in seconds of each run, for catalogs (limit 30) or the revocation (limit 60).

| Case | 0.5.0 | With the peer table and the reconciler |
| --- | --- | --- |
| `one-relay-serves-many-slow-boxes` | **44.3**, 27.9, 18.5, **42.6** | 23.0, **38.3**, 17.1, 19.3 |
| `long-pause-ends-on-slow-links` | 24.9, 29.7, 26.9, **34.5** | **31.8**, 24.0, 23.6, 24.6 |
| `joining-boxes-resume-behind-slow-relays` | 51.0, 43.0, 50.0, 57.5 | 53.5, 16.9, 38.0, **272** |

Both miss 3 of 12, and the second column's build also missed all three unshifted cases. So any change can flip one of these cases.
In the traced miss of the third, a joining box had downloaded from a holder of the revocation for a minute. Joins and downloads
have counted as contacts since.

The lab has since begun to close its invitation, which adds 38 KB to each joining box's download. The third case is harder now:

| Build | Saved cases that miss a deadline, of the 11 outside `failing` | Shifted copies of the third case that miss one |
| --- | --- | --- |
| The closure is submitted after the join | None | 7 of 8 |
| The closure is on disk; with the neighbor period below | None | 2 of 8, and 3 of 8 without the faster loss probes |
| The closure is on disk; as committed | The third case: a revocation after 282 s | 1 of 8 |

In that miss, other joining boxes' downloads filled the slow relays to the join address. A box had no response to its `Join` for 88 s,
and was then paused and switched off. That is open. The first two cases passed on all three builds, but stay in `failing`, because a
quarter of their shifted copies miss. The last build also passed the 33 small cases and seeds 0 to 399. Six real processes passed
`test-mixed-mesh.sh` with 0.4.0 and with 0.5.0, one run each.

## A power cut with 802.11s path discovery

With `--routing hwmp`, a power cut of all 600 boxes ends in congestion collapse, at 10,000 to 20,000 packets/s of mostly revocation
comparisons. I tried a period of 18 or 30 s in which a box samples only its neighbors, with and without the first contact of its
successor. All variants had the same load about a minute after the start and until the runs were stopped, so none was kept. Silence makes the windows
grow whatever caused it. I expected a sampling rate that falls while a box hears other boxes to fix it. [It did not](bugs/H20-power-cut-under-hwmp.md).

## Control traffic

Requests and responses were labeled by a temporary patch.

- **`idle`: 3 to 23 packets/s on seeds 1 to 8, mean 10.** Records take 1.1: a repair, its response and a tree offer. The rest is
  background copies that are still being saved, at 48 packets each. No protocol change can meet 5 while the mesh saves more than
  one copy in 13 s; see [acknowledgments](control-traffic.md#acknowledgments-of-deltas-stay).
- **`faults`: no gain.** Seeds 1 to 4 had 231, 250, 254 and 227 packets/s before the rewrite, and 233, 256, 256 and 241 after it.
  The busiest five minutes had 400 to 470 in both. Summaries take about 105, of which 23 go to dead neighbors; record syncs and
  batches 75; discovery by wiped boxes 30; pings 13. The ten attempts per summary were not cut, because seed 1027 shows that they are
  barely enough. An outage that a link reports starts pings earlier, which added about 1.
- **Real processes** start together just before the measured period. The simulator, with all boxes restarted at time 0, sends 94
  instead of 46 packets/s on `peak`; the processes had sent 107 instead of 62. Of the 48 added, 33 are summaries, because each pair of
  neighbors exchanges twice after a start, and 15 are syncs and comparisons. The guess that template checks cause it was wrong for
  `peak`. On `published` the restart gives 72, against 118 with processes, so 46 remain unexplained there.
- **Closing an invitation right after 600 boxes have joined** took 147,000 comparisons before the rewrite and 66,000 after it (one
  run each). The boxes have no neighbors yet, so each samples distant members, once for each of the closure's two records.

## Late catalogs of the large seeds 1027 and 1098

Both are radio loss, and neither is fixed. In 1027, eleven attempts and one ping in a row were lost. In 1098, a box that joined late
kept a distant neighbor whose path delivered about 7 % of the packets each way, and four attempts a second did not suffice.
Repeated packets, as in [joins](lossy-joins.md), would help, but would multiply the traffic across every one-way partition.
