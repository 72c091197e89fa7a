# P115: 600 simultaneous quorum reads fill the channel

It came with the [quorum read](../quorum-reads.md). The template check passed this test within its limit of 30 s.

**How it shows.** 600 simulated boxes start in one instant, most of them without the last edit, and each gets a request at once. No request gets a replaced text, but the median waits 60 s.
With 1.25 requests a second and starts over 30 s, the median does not wait.

**Cause.** Each box asks 15 distant members, and repeats that every second. The responses queue behind the retries.

**Tried.** Seed 1, one run each. None of these is in the code.

| Change | Wait: median / max (s) |
| --- | --- |
| Retries follow the pacing of first contacts and the loss timeout | 60 / 60, with 365,000 packets instead of 566,000 |
| The first attempts do too | 332 boxes are current after 60 s |
| Under congestion, all attempts take permits of `Priority::Deadline`, 2 to 8 s apart | 36 / 52 |
| That, with paced first attempts | 25 / 40 |
| That backoff, and only the nearest ten members for 10 s | 26 / 38 |
| Permits of `Priority::DistantExpedited` | 60 / 60. The reads starve |

The backoff ends the overload, and is the likely fix. It was not kept, because `boxes_that_start_behind_a_late_uplink_wait_for_it` failed with it, and it still misses 30 s.

**Later changes,** with which the median still waited 60 s:

- Retries are no longer paced, which delayed ordinary reads [under 802.11s](../boot-path-discovery.md). They are 2 to 4 s apart after a power cut, and the first follows the delay that is measured while it waits.
- A read downloads a missed entry from one member instead of all.
- A text's download that a request expedites replaces a query that is waiting for a permit of low priority, and repeats a withheld query sooner. With 200 boxes on one channel, the first took the longest wait from 10.9 s to between 2.2 and 4.9 s.
  With 30 boxes, the second took it from between 1.1 and 1.3 s to 0.5 s.

**The collapse.** A log of every frame showed 4,600 `List` packets a second for the whole minute. The fallback polled eight neighbors every 4 s, although none could have been current for a minute. It now waits until one could be.
While the relays are congested after a power cut, a box also has a budget for its requests to distant members. One run each, all with the first change:

| Burst; requests per second | Wait: median / max (s) | Packets |
| --- | --- | --- |
| No limit | 60 / 60 | 235,000, from 328,000 |
| 15; 2 | 32 / 44 | 140,000 |
| 15; 1 (kept) | 26 / 40 | 117,000 |
| 30; 0.5 | 35 / 57 | 122,000 |
| 7; 1, also without congestion | 22 / 37 | 106,000 |
| 3; 0.7 and one for each response, also without congestion | 19 / 35 | 104,000 |

None meets the test's 30 s, and a small burst would slow every read. On `staggered_power_cut` under `hwmp`, TTFT p50 / p90 went from 0.47 / 5.8 s to 0.32 / 6.5 s, in one run each with other changes between them.

## Fix

A log of every message showed 17,300 distant requests in the first 5 s, and 31,100 in all. With the paths' loss, about 7,800 are needed. The budget had not applied to the first 15 requests of a box,
because it learns of a power cut only from its neighbors' handshakes. The relays dropped most of those, and measured their delay too late.

The budget now applies from the start, with a burst of 4 and 1.3 requests a second. It is lifted while the last distant response took at most 100 ms, or once a direct peer turns out to have been running.
So an idle channel delays a read by one round trip. Seed 1, one run each:

| Burst; requests per second | Wait: median / max (s) | Packets |
| --- | --- | --- |
| Before | 26.1 / 45.1 | 116,000 |
| 8; 0.5, never lifted, with both variants below | 25.1 / 44.4 | 81,000 |
| 8; 1, the same | 16.2 / 27.0 | 89,000 |
| 3; 1.2, the same | 13.6 / 24.4 | 79,000 |
| 4; 1 | 17.2 / 30.0 | 86,000 |
| **4; 1.3** | 15.9 / 27.9 | 90,000 |
| Variant: 4; 1.3, and retries 4 to 8 s apart | 16.1 / 25.6 | 90,000 |
| Both variants: 4; 1, those retries, and no credential in the first two handshakes | 15.1 / 26.0 | 81,000 |

Seeds 2 and 3, which were not tuned on, took 16.7 / 26.4 and 18.9 / 28.7 s. With starts over 30 s and 120 boxes off, the wait is 5.8 / 27.0 s, against 6.9 / 30.6 s with a burst of 15 that only congestion enforces.
Neither variant was kept: slower retries find a member that boots later only later, and a member that does not list the box would ignore two attempts.

**Test.** `requests_to_all_boxes_of_a_building_after_a_power_cut_get_the_new_text`, which is ignored because it takes minutes.

## The fix slowed every ordinary power cut

The repeat of the power cut on 600 processes showed a p90 of 1.7 to 2.5 s with 3 boxes off, and 4.1 to 5.6 s with 120, in five runs. Two runs of the earlier build on such machines had 0.46 s with 3 off.
The waits were multiples of 0.77 s, the interval of the permits. So the budget had not been lifted on an idle channel, contrary to my expectation above; which of its two conditions kept it was not traced.

Only requests that waited for the boot are simultaneous. So the budget now starts with 4 permits, and accrues to 15, a whole read, in 8.5 s. 600 simulated boxes boot within 30 s, with 3 off and 132 requests; one run each:

| TTFT p90 / mean / maximum (s) | `flat`, 4 Mbps | `building` | `building`, `hwmp` | This bug's test: median / maximum |
| --- | --- | --- | --- | --- |
| Before the fix | 0.43 / 0.44 / 2.2 | 0.43 / 0.54 / 3.3 | 0.44 / 0.55 / 6.3 | 26.1 / 45.1 |
| A burst of 4 | 2.52 / 0.99 / 8.1 | 3.57 / 1.23 / 6.6 | 4.40 / 1.36 / 7.3 | 15.9 / 27.9 |
| **4, accruing to 15** | 0.43 / 0.44 / 2.2 | 0.43 / 0.51 / 2.4 | 0.45 / 0.55 / 4.3 | 15.8 / 26.4 |

On 600 processes, five runs each then had a TTFT p50 / p90 / maximum of 0.46 / 0.49 / 16.5 s with 3 off, and 0.46 / 0.46 / 25.8 s with 120. `power-cut` under `hwmp` went from a p90 of 4.9 s (two seeds) to 1.8 s (three).

## With backpressure

With the [send queue's signal](../backpressure.md), this bug's test has a median of 16.5 s and a maximum of 29.5 s, as before. If all 600 requests come in one instant ten seconds after the start (H462), they take 15.2 and 28.0 s, so the accrued permits restore no collapse. One run each.

The 7,800 needed requests take 10 s on relays that carry 800 a second. So the median is three times its limit of 5 s, and the maximum three times 10 s.
