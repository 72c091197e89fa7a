# H20: The mesh did not recover from a power cut under 802.11s

**Found by** a model, in the simulator with `--routing hwmp`.

**How it showed.** After a power cut of 600 boxes, the mesh sent up to 31,000 packets/s, and next to no request got a response.

**Cause.** Each new destination out of radio range [floods the mesh](../path-discovery.md), and 70 floods a second block all data. The first contacts with the successors need 600 floods, and
those with the farther neighbors about 900 more. A box took the silence for a partition and asked all members, which queued 20 minutes of floods in its radio.

**Fix.** Both parts apply to a box that starts with a list of at least 200 members.

- Its first request to a peer other than the eight nearest neighbors waits for a fast response of any peer (`transport/first_contact.rs`). The box pings for one if needed.
  A response admits one more peer for every 3 s without a slow one.
  The demand for floods thus stops within a tenth of a second when the channel fills.
- Its search samples only those eight neighbors and the successor, until 18 s after it has first heard a member (`reconcile/local_period.rs`).
  It then asks 120 members per round instead of 40.

**Attempts.** Seed 1, one run each. Collapsed runs were stopped after 15 to 70 s of virtual time.

| Attempt | Result |
| --- | --- |
| No distant sampling while the box hears others | Collapses: the channel fills before a box hears anybody |
| No first contact with the successor, the most that spreading it could gain | Collapses: the first summaries fill the channel |
| Both | Collapses |
| Sampling only the nearest neighbors for 12 s | Collapses after those 12 s |
| That, and the first | Recovers with one set of parameters, and collapses with a similar one |
| That, and other destinations wait for a successor's response | Recovers. Late catalogs if the starts take 8 s. Collapses with late radios, and with 1,000 boxes |
| One flood per box in a time slot, to the lowest IDs | Collapses: once a target has flooded, the other boxes need no flood to reach it, and stay unknown |
| **Pacing by fast responses** | 55 to 87 floods a second for 20 s. No violation, also with starts over 8 s, radios 12 s late, or 1,000 boxes |

**Regressions of the first version.** Its pings counted as a lookup's fourth contact, so lookups are exempt. And each dead neighbor cost a ping interval or a timeout, so that a box in a small partition
sent a first summary after 27 s. One timeout of 5 to 14 s for all waiting requests blocked the channel again after a power cut, and was not kept.

**Test.** `starting_box_soon_contacts_its_last_running_neighbors` and `catalogs_are_current_after_a_power_cut_with_late_radios_or_path_discovery`, with 200 boxes.

**Cost.** About 20 pings and responses per box under `hwmp`. A starting box whose eight nearest neighbors are all unreachable asks the others [later](H33-late-radios-under-hwmp.md).
Among 1,000 boxes, the floods take about 33 s.

The original workload of 600 boxes is the ignored test `large_mesh_with_path_discovery_recovers_from_a_power_cut`.
