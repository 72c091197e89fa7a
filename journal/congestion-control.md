# One congestion policy for all datagrams

**Problem.** With 600 nodes, 0.2.0 had late catalogs in fuzz seeds 1, 11, 13, 20 and 45 of 0 to 59, and once in small
seed 9378. Summaries, records and pings each had their own backoff. All figures are from the simulator. A temporary
patch logged every packet with its message type, delay, airtime and fate.

## Causes

I had assumed that all were congestion. Half were not.

| Seeds | What the log showed | Fix | Regression test |
| --- | --- | --- | --- |
| 11, 13, 9378 | An idle channel delivered every attempt, and nothing came back. A power cut had cost the receiver the sender's record, and summary initiations omit the credential | The third attempt carries it | `summary_request_reaches_a_peer_that_does_not_list_its_sender` |
| 15, 19, 68, 141 | No packet at all: a restarted box had lost its neighbor's record, and so its address | Addresses are saved with the neighbors, learned ones too, and a failed read is repeated | `neighbors_that_lost_their_records_exchange_summaries`, `file_is_read_despite_occasional_errors` |
| 1 and most seeds with many boxes at 0.5 Mbps | Congestion collapse: packets took up to 100 s | Below | `records-congest-slow-links-after-a-power-cut` (60 boxes), `tests/transport/congestion.rs` |

## Roofline

With a sixth of the boxes at 0.5 Mbps, a first exchange costs 3.1 ms of airtime on average, so the 7,200 pairs need 22 s
after a power cut. The building carries 5 to 10 s of airtime per second. That is under 5 s of the 60 that are allowed.
The collapse was all self-inflicted. Seed 1, on 0.2.0:

| Period | Airtime (s/s) | Summary requests | Record requests | Responses | Blocks | Median delay of a packet |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 11 s after a publication | 6.6 | 0.8 | 5.0 | 0.4 | 0 | 3.6 s |
| 3 to 13 s after a power cut | 8.9 | 2.3 | 2.1 | 3.4 | 0.7 | 1.8 s |
| 30 s later | 5.6 | 1.3 | 1.2 | 1.6 | 1.1 | 15 s |

Radios take turns. On a saturated channel a relay gets as many turns as any box, 3 to 10 a second, and its queues of 64
frames per link take a minute to drain. Meanwhile the boxes around it measure only 0.1 to 0.3 s on their direct links.
Three things follow:

- The target must be a channel that is **not saturated**. A window that holds the delay at 1 s is already too late.
- Relays are limited by frames, not bytes. Distant packets were a fifth of the packets but half of the frames.
- Silence carries no information, and a box that waits gets no samples, so the estimate must outlast the evidence.

## Steps

Each cell is the number of late pairs, and the worst delay in seconds, with the 60 s of a power cut scaled to 30. The seeds
are among those with the most slow boxes in 0 to 199. Meshes were formed once and cached. One run each, and any
change of timing moves the counts by a factor of two or so. Other fixes of this release entered along the way.

| Version | Seed 1 | 65 | 98 | 141 | 163 | 194 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 3,713 / 401 | 3,129 / 347 | 78 / 89 | 4,005 / 232 | 258 / 162 | 1,407 / 149 |
| One policy, gaps proportional to the round trip | Collapse | Collapse | 70 / 97 | Collapse | 150 / 159 | Not finished |
| Gaps of 6 to 26 times the delay above 80 ms, half-life 6 s | 2 / 37 | 56 / 103 | 2 / 52 | 46 / 170 | 1 / 33 | 25 / 71 |
| The same above 40 ms, twice the gain, half-life 3 s | 124 / 263 | 90 / 138 | 1 / 56 | 35 / 134 | 3 / 45 | 10 / 67 |
| A queue for distant peers, requests created at their turn, half-life 3 s | 56 / 95 | 44 / 121 | 0 / 26 | 24 / 156 | 2 / 44 | 18 / 69 |
| One-way pushes yield, at most 5.3 times the base retry rate | 31 / 101 | 39 / 123 | - | 6 / 99 | 0 / 29 | 6 / 86 |
| Saved addresses, one late response slows distant traffic | 2 / 138 | 12 / 45 | 13 / 46 | 0 / 24 | 0 / 19 | 0 / 25 |
| Learned addresses, peak confirmed by period, distant surveys yield | 0 / 19 | 17 / 51 | 12 / 37 | 0 / 29 | - | - |
| No distant holders while relays are congested | 0 / 22 | 4 / 44 | 2 / 32 | 0 / 21 | - | - |

Memory mattered more than gain. After the third row, the worst delays were mostly lost addresses, which a throttled
download of the member list had made longer.

## Wrong turns

- **Proportional gaps** (two retransmissions per round trip, 500 background bytes per round trip) are stable on paper, at
  a delay of 1 s. That is a saturated channel, and the relays collapsed as before.
- **Dropping the late-response signal**, for fear of pauses and reordering, and exempting all small pulls as possible
  revocations, together raised distant traffic to 320 packets/s and seed 1 to 66 late pairs. Boxes at the edge feed the relays
  and see nothing else.
- **Confirming a delay by the samples older than 0.75 s** failed on busy boxes, whose 12 samples are all younger. A unit
  test found that, not the seeds.
- **Limiting how far the shared retry budget stretches one message.** Attempts to many partitioned peers can leave a live,
  lossy neighbor one attempt per 8 to 18 s. Seed 39 passed in both runs with a limit, and failed in all five without one. But
  the other heavy seeds were no better, and 22 boxes at 0.5 Mbps recovered from a power cut in 21 s without a limit, in 30 s with
  20 times the excess delay (commit `5505236`), in 40 s with 4 s plus 8 delays, and not within 60 s with 6 s. Serving peers
  that were recently heard first is the untried alternative.
- Pacing every part of a large summary held an idle channel to 40 parts a second, so a full card's snapshot took 36 s instead
  of 6. No fuzz seed has such a summary. Later parts now wait only in congestion.
- A wait that was recomputed until it reached zero never ended, because the retry factor decays continuously: 31 of 400 small seeds failed.
- Counting only the delay above the shortest round trip is untested on real radios. Without it, a mesh with 200 ms of
  latency would download a member list at one datagram per 3 s.

## Costs

| Workload seeds 1 to 4, cached meshes | Before | After |
| --- | --- | --- |
| `peak-building`, p99 excess TTFT | 13.6 | 13.1 to 13.6 in three builds |
| `faults-building`, control packets/s, mean / worst seed | 218 / 242 | 225 / 255, then 218 / 243 with a ping cycle of 13.5 s instead of 12 |
| A new mesh of 100 boxes, packets, 4 seeds | 68,000 to 72,000 | 70,000 to 74,000 |

The old schedule rounded every interval up to 250 ms, which is my unverified explanation for the rise on `faults`.

## Result

At `fe0fb04`, 59 of the 600-node seeds 0 to 59 pass every check, with catalogs current within 21.6 s. Seed 39 takes 32.7 s. I had
read logs of seeds 1, 11, 13, 15, 19, 39 and 47, and rerun 20, 37, 45 and 55, while tuning. Small seed 8351 found another bug: a corrupted
identify response sent a joining box's calls to a wrong ID for 60 s.

That fix, `6f2fe62`, changed the timing of every seed with joining boxes. Seed 39 then passed with 26.6 s, and **seed 1 failed**: one pair
took 32.9 s, behind a relay's queue of 13 s. Both seeds are at the limit, not fixed with a margin. Seeds 200 to 223, which I had never
seen, all pass at `241f1ad`, within 19.5 s.

## Remaining

- Block transfers do not yield ([since halved](slow-transfers.md)). At 0.5 Mbps they take 2 to 3 s/s with frames of 24 ms, and that keeps a few relay links
  full. Pairs that cross one are late, above all a joining box and its first neighbor, 10 to 16 hops apart. Small seed 7831 is
  0.5 s late for this reason, behind a queue of 7 s.
- After 10 minutes, an unreachable neighbor gets a ping every 22 s. If only that neighbor returns, over a link that began to lose
  20 % during the outage, two lost pings make it late (seed 98). Doubling the pings would cost an idle mesh another 1 packet/s per dead box.
- A build just before `fe0fb04` had late catalogs in seeds 43 and 58, by 15 and 2 s, which I could not reproduce or diagnose.
- One member that answers late makes a box drop hints and slow its distant traffic for a minute.
