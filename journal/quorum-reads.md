# A quorum read after a start, a pause or an outage

## Problem

In 0.7.0 any three boxes confirmed an edit, so [the template check](template-freshness.md) had to ask every member, through coordinators, and to wait a minute whenever three were silent.
It still missed edits ([W77](bugs/W77-holder-that-the-check-could-not-count.md), [W78](bugs/W78-template-with-the-base-name.md)), made the median prompt wait 19 s after an ordinary power cut ([H40](bugs/H40-wait-for-boxes-that-stay-off.md)),
refused current templates ([H41](bugs/H41-refusal-for-an-unrelated-name.md), [P89](bugs/P89-refusal-of-a-current-text.md)), and flooded 802.11s ([P95](bugs/P95-requests-delay-path-discovery.md)).
With its edit notices, withheld listings and the search of all members, it had about 1,800 lines, and a state of 31 public fields.

## Decision

A box reads [the fixed quorum](quorum.md) itself. docs/guarantees.md has the rules.

- `kvmesh_log::currency` decides when to read and how long a request waits. It has no I/O and no clock. Reads are numbered, so "began after the last event" holds even for two events in one instant.
- `log/currency_driver.rs` runs the one read that is due, the join addresses before it, and the fallback beside it. `mesh/template_wait.rs` adds the wait for a text.
- The node submits a request at once with the text that it has. The events stay in the completion until the wait ends, and the completion is discarded if the text then differs.
  That needed no change to the scheduler. It wastes the generated tokens if the text changes. A box's own names are excluded, because a mark could serve a withdrawn text again.
- A restarted box starts its mesh before its model loads, with its previous fingerprint. A first start does not, because a second membership record would have to reach every box.

**Rejected on paper: current once merged with two current peers.** The status does not spread from members that share no neighbor, and two boxes behind a failed uplink vouch for each other.

## The schedule

600 simulated boxes in a building start within 30 s, three stay off, and 127 requests arrive in 120 s. A prototype sent pings to 15 random members, and waited for eight. Free routes, one seed:

| Schedule | Wait: p50 / p90 / max |
| --- | --- |
| All members at once | 0.04 / 0.06 / 9.1 s |
| The same, through the [pacing of first contacts](bugs/H20-power-cut-under-hwmp.md) | 0.04 / 1.2 / 10.5 s |

So a read that a request waits for asks all members at once, and is not paced. One without a request is paced, asks the nearest ten first, and begins at a random time within one second per member. A mesh thus starts about one such read a second.

Under `hwmp`, that prototype decided nothing. The channel collapsed with every schedule, and also without any read: 45,000 floods in 120 s, against 44,700 to 48,300 with reads ([H44](bugs/H44-staggered-boot-under-hwmp.md)).
The finished read was measured again, on seeds 2 to 4. The figures are of the runs that did not collapse:

| First attempts under `hwmp` | Wait: p50 / p90 (s) | Collapsed |
| --- | --- | --- |
| At once, as shipped | 0.3 / 22 to 26 | 1 of 3 |
| After one fast response of a direct peer | 0.3 / 16 to 19 | 1 of 3 |
| Paced | 1.1 / 15 to 21 | 0 of 3 |

The wait is that for the boxes' own path discoveries, under every schedule. Whole nodes in `kvmesh-lab simulate --routing hwmp` had a TTFT of 1.8 / 38 / 51 s (p50 / p90 / max, one run).
Retries have since become paced, because of [P115](bugs/P115-simultaneous-quorum-reads.md). All figures in this entry precede that.
A radio discovers one path a second, so a read can need 8 s. That is why a read lasts at least 10 s, and why the fallback asks only the eight nearest neighbors, which need no discovery.

## What went wrong

- **The fallback overtook the quorum.** After a reconnection, three neighbors responded a few milliseconds before the eighth member, and the response said "not current". The quorum must now stay silent for 1.7 s after those three have responded.
- **A read right after a long pause took 1 s.** The transport discards what arrives in its first 10 ms, including the responses. The read now begins 25 ms later.
- **Joining boxes read at once, and every 20 s.** They had drawn their random time for a mesh of one. In a test with a dead join address, that doubled the traffic. A joining box now draws again, failed reads back off to 320 s, and a cut-off box reads only for a request.
- **A request for an unknown name that exceeded the rate limit waited 1.8 s without a read,** and 36 of 200 boxes then gave a confirmed name a 404. It now waits for the next read, which begins within 1 s.
- **The design's table has no row for a first request more than 60 s after a start.** Answering at once would mark most first answers of a large mesh as not current, so it waits for one read.
- **The simulator named no first set,** and the two sides of a fuzzed partition each named their own. The new checkers found that in seed 8.

## Histories and their tests

In `kvmesh-net/tests/mesh/`, unless stated.

| History | Test |
| --- | --- |
| Two current peers behind a failed uplink | `two_current_peers_behind_a_failed_uplink_do_not_end_the_wait` |
| An island that hears itself | `island_that_hears_itself_stays_current_until_a_box_restarts` |
| A member is paused or cut off | `pause_and_outage_clear_the_status_of_a_quorum_member`, `repeated_pauses_do_not_prolong_a_request` |
| Two restored holders, and the outdated boxes respond first | `read_quorum_of_outdated_boxes_waits_a_round_trip_for_slower_holders` |
| A holder has a blank card | `holder_with_a_blank_card_does_not_complete_a_read_quorum` |
| An old card names only its own box | `old_card_that_names_only_its_own_box_asks_its_other_join_address_before_a_request` |
| A missed template has the base name | `kvmesh`'s `request_for_the_configured_base_name_waits_for_a_missed_template` |
| The revocation gate withholds an edit | `of_two_restarted_boxes_only_the_one_that_missed_an_edit_refuses_requests` |
| An entry's text is lost | `pending_edit_blocks_only_its_template_and_only_while_a_box_holds_it` |

Three scripts of 0.7.0 confirm an edit without a write quorum, which a command now refuses. Those of W77 are replaced by the tests in its file, and the edit during an outage of half the mesh by `boxes_that_restart_together_get_the_template_that_they_missed`.

## Results

Real processes with the stand-in engine and a cached template, whose TTFT is 0.4 s without a wait. The 32-core machine had a load of 34 to 108. No request was refused or wrong.

| Scenario, 600 boxes on one channel of 4 Mbps | Runs | Requests | TTFT p50 / p90 / max (s) | 0.7.0 |
| --- | --- | --- | --- | --- |
| Power cut, boots within 30 s, 3 stay off | 4 | 505 | 0.46 / 0.49 / 17.7 | 18.6 / 54.9 / 60.5 |
| The same, 120 stay off | 3 | 416 | 0.46 / 0.51 / 23.7 | Not measured |
| One box restarts | 1 | 24 | 0.53 / 1.47 / 1.47 | 2.0 / 4.4 / 4.9 |

The slow requests after a restart had the cause `template`, and not `sync`. The following scenarios ran once each.

| Scenario, 40 boxes | Requests | TTFT p50 / p90 / max (s) | 0.7.0 |
| --- | --- | --- | --- |
| One box restarts | 24 | 0.40 / 0.48 / 0.57 | 0.4 / 0.5 / 0.7 |
| One box is paused for 1 s | 8 | 0.38 / 0.40 / 0.40 | 0.4 / 0.4 / 0.4 |
| A box's Wi-Fi fails | 124 | 1.80 / 1.81 / 2.11 | 1.2 / 24.8 / 34.8 |
| The next 45 s of that outage | 55 | 1.80 / 1.81 / 1.82 | 0.4 / 2.0 / 2.3 |

That cause means computing the template, not the read: 60 tokens at 43 a second. Probably the kill had discarded a copy that was staged in memory.
On cores of their own, the second table's restart had a maximum of 0.46 s (24 requests), and its failing Wi-Fi one of 1.81 s (198 requests).

**Cost.** Every request of a long outage waits 1.8 s, where 0.7.0 mostly answered at once after the first minute. A box cannot know that its network is back without asking.
