# P115: 600 simultaneous quorum reads fill the channel

**Open.** It came with the [quorum read](../quorum-reads.md). The template check passed this test within its limit of 30 s.

**How it shows.** 600 simulated boxes start in one instant, most of them without the last edit, and each gets a request at once. No request gets a replaced text, but the median waits 60 s.
With 1.25 requests a second and starts over 30 s, the median does not wait.

**Cause.** Each box asks 15 distant members, and repeats that every second. The responses queue behind the retries.

**Tried.** Seed 1, one run each. Only the first is in the code.

| Change | Wait: median / max (s) |
| --- | --- |
| Retries follow the pacing of first contacts and the loss timeout | 60 / 60, with 365,000 packets instead of 566,000 |
| The first attempts do too | 332 boxes are current after 60 s |
| Under congestion, all attempts take permits of `Priority::Deadline`, 2 to 8 s apart | 36 / 52 |
| That, with paced first attempts | 25 / 40 |
| That backoff, and only the nearest ten members for 10 s | 26 / 38 |
| Permits of `Priority::DistantExpedited` | 60 / 60. The reads starve |

The backoff ends the overload, and is the likely fix. It was not kept, because `boxes_that_start_behind_a_late_uplink_wait_for_it` failed with it, and it still misses 30 s.

**Test.** `known_issue_requests_to_all_boxes_of_a_building_after_a_power_cut_get_the_new_text`.
