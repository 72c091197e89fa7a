# A local airtime budget, and texts along the tree

All runs are simulations on `building`. "p99" is p99 excess TTFT in seconds. "Domain" is the control airtime of the busiest collision domain in percent, at the peak and in the worst five minutes.
"Maximum" is the control packets/s of the busiest five minutes. Each figure is one run, so differences of a few tenths of a second are noise.

## Problem

The pacer gave a box 205 / N packets/s, and charged its periodic comparisons 2.3 times. From 1,000 boxes on, nothing was left for copies, although the radio was 98 % idle.
It also charged a text from nine hops away like one from next door. Those texts were half of the control airtime, and most of it fell on the domain around their advertiser.

## Roofline

With 1 GB, a box needs all 200 templates before the peak, 11,500 s after the first prompt. A text takes a request and 3.3 chunks, and a full group of 28 MB takes a delta of 48 packets.
That is 860 packets for texts and 820 to 1,000 for deltas, beside 1,390 for comparisons and batches. The limit of 250 packets/s among 600 boxes allows 4,790 in that time.
The airtime of all this is about 1.3 % of a domain if every packet takes one hop. So packets bind on `building`, and airtime on slow links and on `flat`.

## Design

- **Cost is time.** A transmission costs the longer of the times in which the box earns its packets and its airtime. Airtime comes from the path's measured goodput.
- **Airtime.** The radios of a channel share 8 % of it. A box counts twice its neighbors, or the share of the members that its landmarks, a random sample, show to be in range. On `flat`, that is all of them.
- **Packets.** Up to 600 boxes share 215 packets/s. In a larger mesh, each gets as much as one of 600.
- **Unpaced packets** are charged once, and take at most 70 % of the budget. The tree's hubs send the most, and used to make no copies at all.
- **Texts follow the tree of the advertisements.** A box asks the peer that sent it the last batch. If that lacks the text, it answers "pending", asks its own upstream peer, and pushes the text on arrival.
  Only the batcher asks the advertiser. A mesh of fewer than 200 boxes has no tree, and uses the nearest neighbor with a lower ID. After two failed attempts, a box bypasses its upstream peer.
- **No first copies while every box can copy everything.** Elections and their early deltas remain for boxes whose flash or daily budgets do not cover the library.

## Steps

Seed 1 of `default-cache`, with the profile of 0.7.0 (40 tokens/s, 2,830 bytes per token, 0.88 ms to restore one).

| Variant | p99 | Domain | Maximum | Text packets in the history (thousands), and their airtime (s) |
| --- | --- | --- | --- | --- |
| Before | 5.47 | 2.7; 7.8 | 232 | 278; 1,305 |
| The budget alone, with texts from a holder or the advertiser | 3.34 | 6.3; 18.8 | 221 | 441; 2,509 |
| And the tree, without first copies. A relay in debt makes its children wait | 4.21 | 1.4; 3.2 | 332 | 1,167; 1,026 |
| The same with a credit of 0.3 deltas instead of 1, and random order | 4.62 | 1.4; 4.2 | 301 | 1,110; 1,011 |
| One order for all boxes, a higher bound on a relay's debt, the cap on unpaced packets, and no wait for a copy whose text is local | 2.24 | 1.2; 2.8 | 248 | 559; 665 |

The last row's slowest prompts mostly restore a long template from flash, whose floor is 1.7 to 2.1 s with that profile. Its four changes were not run separately.

## Wrong guesses

- **Backpressure by debt.** I expected a relay in debt to slow its subtree. But the batcher pulls every text over many hops, so its debt only grew, and its subtree spent the budget on asking again.
  A higher bound hid that on seed 1. Seed 2 then had a p99 of 7.3 and 422 packets/s. Now a box's debt is capped, and a separate byte limit bounds what others can make it relay.
- **The tree for small caches.** With 48 MB, few boxes need a text, and every box on their paths relays it. `peak` had a domain of 1.0; 4.2 instead of 1.7; 7.4, but a maximum of 355, partly from the mistake above.
  So up to 600 boxes, where packets bind, such a box asks a holder or the advertiser [while many templates are new](repairs-and-edits.md#small-caches).
- **Local minima of a hash** as the boxes that ask the advertiser (an earlier experiment) keep a hot spot that grows with the mesh. It remains only below 200 boxes.

Not tried: saving neighbors' groups at the same time, which would halve the deltas' packets because a response carries a delta too.

## The first five minutes

600 boxes sent up to 264 packets/s while a new building's first templates arrived ([P7](bugs/P7-mass-restart.md)), and `peak` took 10.1 % of a domain. A temporary patch logged every frame with its message type.
The steady rate held. But a box paid after it sent, so the growth of all debts came on top: 21 packets per box, or 43 a second.

- **Leaves set the pace, and paid least.** A box was charged the unpaced packets that it sent. A leaf of the tree only acknowledges batches, and every relay above it pulls each text that it asks for. A box now pays for the sent or the received ones, whichever are more.
- **Bursts were deferred.** The cap of 70 % spread the 30 packets per box of a publication and a tree's construction over 12 minutes. It now limits only the long-run share.
- **Deltas.** Half of a delta is charged before the wait for it.
- **"Pending".** A relay no longer answers a first request, because the text mostly arrives before the retransmission. Holding the response instead would have looked like congestion.
- **Redirections.** With 48 MB, 70 to 200 boxes pulled a popular text from its advertiser, over nine hops. The advertiser now names the nearest earlier recipient, which took a chunk's mean path from 3.3 to 1.8 hops.
  Relaying along the tree was rejected on paper: 70 boxes span about 230 edges, so it needs four times the packets.

Cells are the maximum, and for `peak` the worst five minutes of the domain. "Start" is a workload's first 10 or 25 minutes. Each row adds to the previous one, and each cell is one run.

| Variant | Start of `default-cache`, seed 110 | Start of `peak`, seed 101 | `peak`, seed 101 |
| --- | --- | --- | --- |
| Before | 246 | 254; 8.3 | 259; 10.1 |
| Received packets, no "pending", redirections, and 200 instead of 215 packets/s | 227 | 243; 5.4 | 250; 5.3 |
| Half of a delta in advance | 225 | 230; 4.6 | Not run |
| Bursts at once | 226 | Not run | 235; 5.0 |

The p99 TTFT of `peak` was 6.58 s before and 6.48 s after, and its domain at the peak 1.8 and 1.2 %.

### Edits, stampedes and cold starts

With 48 MB, these still exceeded the limit, almost only by traffic that waits for no budget. Each advertisement causes about 55 elected copies, each with a text and a report. Maxima of seed 101:

| Variant | `cold-start` | `house-update` | `stampede` |
| --- | --- | --- | --- |
| 200 packets/s | 269 and 253, on two builds | 266 | 243 and 269, by whether a flood overtakes the tree |
| 180 packets/s | 250 | 264 | 237 |
| 180, and a cap of 85 % on unpaced packets | 250 | Not run | Not run |
| 200, and batches of 24 instead of 32 packets per box and window | 224 | 266 | Not run |
| 180, 24, and elected copies wait above a debt of 0.8 deltas | 208 | Not run | Not run |
| 180, 24, and a rendezvous call is charged twice | 241 | 271 | Not run |
| All four (kept) | Not run | 239 | 311; seed 102 had 217 |
| The same with batches of 32 | 224 | 249 | 273 |

After an edit, rendezvous calls take 53 packets/s. Their responses were charged to a few servers, whose charges are capped, so I expected charging the callers to suffice. It gained nothing by itself,
because the elected copies that cause those calls ignored any debt. The p99 TTFT of `house-update` was 8.5 to 9.0 s before, and 9.5 s with all four.
`peak` then had 221 packets/s and a p99 excess of 5.93 s, from 5.79.
**Stampedes became slower:** the median TTFT of seed 101 rose from 0.74 to 1.3 s, and the p95 of its burst with 60 s of lead from 5.6 to 10.2 s. I blamed the wait of elected copies, but [the smaller memory tier](bugs/P281-trending-template-displaced.md) was the cause.
The lower rate costs `default-cache` nothing, because staged files cut its deltas to a third: its copies end about 6,000 s before the peak.

### Bursts that no budget paced

A temporary patch logged every frame with its message type, ends and link. Each figure is one run, against `cc81a242`.

**One order for a batch's copies.** With granite, the first large batch of advertisements caused 28,000 text packets in one minute, against 5,500 in later ones.
Each template had its own random delay, so each box began with another one, and every relay pulled all that its subtree had chosen: seven texts per box, half of the requests being retransmissions. The templates of one review now share one delay.

**One broadcast of a trend.** In a burst, lookups time out and reach the second rendezvous box, which saw a trend too, and broadcast the text again 7 to 10 s later.
That batch met 200 block transfers, so the fallback overtook it and flooded the text: 19 more packets per box in all. A rendezvous box now omits a trend that its index already has.

| Maximum | Before | After |
| --- | --- | --- |
| One order: the first 14 minutes of granite's `default-cache`, seed 103, whose burst was traced | 284 | 223 |
| The same, seeds 1 and 2 | 220, 224 | 213, 219 |
| One broadcast: `stampede`, seed 101 | 263 | 237 |
| That, with [the trend kept in memory](bugs/P281-trending-template-displaced.md) | | 247 |
| Both changes, seed 2 | 260 | 220 |

One build had both changes, but small caches never use the first, and those minutes of granite are dominated by texts. Any change moves the batches' timing, so seed 103 may also have lost its large batch by chance.
The stampede's margin is thin: two bursts in five minutes cause 400 saves, whose deltas take 64 packets/s and cannot wait.

At `3629c297`, seed 1 of `default-cache` has a p99 of 0.79 at 213 packets/s, and with granite 1.66 at 214. `house-update` [stays at the limit](bugs/P7-mass-restart.md).

### An edit with 1 GB

After an edit, every box asked each template's verifier for a signature, over seven hops. While every box copies everything, only the elected boxes and the advertiser now do so at once. The others wait 10 to 20 minutes for the advertisement.

| `edits-300` | Rendezvous packets | Domain | Maximum | p99 |
| --- | --- | --- | --- | --- |
| Seed 1: before; after | 54,700; 31,300 | 6.4, 7.1; 4.5, 5.7 | 378; 367 | 5.63; **6.26** |
| Seed 2 | 37,000; 36,000 | 4.5, 6.0; 4.5, 5.9 | 377; 372 | 7.13; 7.13 |

Seed 2 gains nothing, probably because its write budget made neighbors divide the copies from the first edit on.
A single edit (seed 1) has a maximum of 269, from the 6th to the 11th minute after it. Summary requests rise from 1,300 a minute to 9,900 in the ninth.
That fits `wait_for_delta_budget`: all boxes begin to wait at the edit, the calls keep them in debt, which hides the jitter, and all give up after three delta intervals, or 480 s.
A jitter after the debt should spread that. It was not tried, and would delay first copies.

## Under faults

`faults-default-cache` misses the 2 % at the peak: 3.8 % on seed 101 and 5.0 % on seed 103, and 3.4 and 3.6 % on seed 101 with staged files and 180 packets/s. The median box has 2.1 to 2.9 %. Seed 103's busiest domain, in percent:

| Traffic | On the 40 boxes' links of 0.5 Mbps | On the others |
| --- | --- | --- |
| Comparisons, batches and rendezvous, as without faults | 0.24 | 0.74 |
| Texts, for new templates and wiped boxes | 0.77 | 0.36 |
| Summaries, mostly for restarted and damaged boxes | 0.25 | 0.71 |
| Records: 20 new fingerprints, and missed advertisements | 0.08 | 0.82 |
| Probes of wiped and changed boxes | 0.00 | 0.45 |
| Quorum reads, and the rest | 0.09 | 0.49 |

Two causes were removed. Each cell is the domain at the peak, in one run of seed 1. "Zone" is `large-site-faults` with 500 boxes on `building`, which has the estate's 2.2 % and simulates in five minutes.

| Change | `faults-default-cache` | Zone |
| --- | --- | --- |
| `cc81a242` | 4.76 | 2.16 |
| A box ranks the sources of texts by its last two pulls. One wiped box had pulled its library from a neighbor at 0.5 Mbps, which alone took 0.45 % | 4.31 | Not run |
| A restarted box's saved summaries are the base of deltas. It had got 24 snapshots | 4.1 | 2.04 |

The p99 of `faults-default-cache` went from 1.60 to 1.66. Those builds also had the changes of the previous sections.

### The neighbors' share

A temporary patch logged every frame with its message type. Cells are percent of the busiest domain, in one run each at `6e0bb47a`.

| Traffic | `faults-default-cache`, seed 201: peak | Worst five minutes | `wipes-90`, seed 1: worst five minutes |
| --- | --- | --- | --- |
| Comparisons and pings | 0.77 | 0.96 | 4.9 |
| Offers and pulls of records | 0.59 | 1.77 | 1.6 |
| Texts | 0.48 | 0.50 | 13.4 |
| Batches and their tree | 0.35 | 0.35 | 0.3 |
| The log and rendezvous calls | 0.34 | 0.46 | 1.9 |
| Summaries | 0.60 | 1.18 | 0.5 |
| Probes, lists and links | 0.52 | 1.52 | 10.2 |
| All, with the rest | 3.81 | 7.12 | 34.3 |

So neither target can be met by the summaries and the neighbors alone. Repetitions to boxes that are off were a wrong guess: the 40 running boxes with damaged blocks sent 30 % of the summaries' airtime, more than the 360 without a fault.

- **A wiped box gets its measurements back.** Its probes ask whether their receiver lists it. After the first such neighbor, the box sends small probes to the peers in four former neighbors' lists.
  Those that list it link again with their measurements. If a third of its slots fill, it measures only a few peers with free slots, and otherwise searches as before.
  Three wiped boxes of 100 regained 62 of their 71 neighbors with four large probes in all, where full searches regained 55 with 297 (`wiped_box_gets_its_measurements_back_from_its_former_neighbors`).
- **No trains to distant neighbors.** Boxes with a rare fingerprint sent up to six over each long path. Their probe time now is the first estimate.

"Short" workloads have the same faults, but only the house text, so that they simulate in a minute. Cells are the domain at the peak and in the worst five minutes, in one run each.

| | Before | After |
| --- | --- | --- |
| Short `wipes-20`, seed 1 | 2.2; 5.4 | 1.7; 4.0 |
| Short `faults-default-cache`, seed 1 | 2.9; 6.5 | 2.6; 5.3 |
| Short `wipes-90`, seed 1 | 7.7; 20.5 | 7.9; 21.3 |
| `faults-default-cache`, seed 201, with a first version | 3.8; 7.1 | 3.6; 6.7 |

In those runs every probe got that answer, which also moved the timing of new meshes. `catalogs_are_current_after_an_outage_with_requests_for_templates` then failed on one of three builds, which was not traced.
Both changes now apply only to the boxes that need them.

After `wipes-90`, hardly any box remembers a measurement, so the mesh forms again. One probe and one train for each pair are 43,000 packets, a third of what is sent, which alone would take about 3 %.
Probing at half the rate would halve the 10 %, but leave boxes without neighbors for twice as long, and was not tried. Nor was a copy of the neighbors' file among the records, which would only evade this fault.
Following every list in a mesh of several radio cells, instead of probing random members, gave 1.5; 3.5 and 7.4; 19.8 for the wipes. It changes every new mesh's search, whose quality was not measured, so it was not kept.

### No physical limit explains the rest

I counted the least airtime: every box receives each needed byte once, over its fastest link, in full frames, with 24 % loss on the slow links. Only quorum reads cross 6.8 hops.
The bytes are estimates from the frame log: 200 per comparison every 20 s, the new templates' texts, 72 KB of summaries for a wiped or damaged box, and 350 KB of texts and records for a wiped one.

| Busiest domain (%) | Least | Measured, at 4.31 | Zone: least | Measured |
| --- | --- | --- | --- | --- |
| Comparisons, with the responses to all record requests | 0.12 | 1.1 | 0.12 | 0.7 |
| Texts, and for the least also advertisements and a wiped box's summaries | 0.38 | 0.6 | 0.20 | 0.5 |
| Summaries | 0.11 | 0.6 | 0.01 | 0.3 |
| Quorum reads | 0.07 | 0.2 | 0.05 | 0.1 |
| Batches, trees, new fingerprints, probes and the rest | 0 | 1.8 | 0 | 0.4 |
| Total | 0.7 | 4.3 | 0.4 | 2.0 |

The least counts no retransmission to a dead box, although no protocol can avoid them all. Still, **2 % is missed by overhead, not by physics**. An earlier version of this entry implied otherwise.
No single message type has more than a sixth of it. What remains to try, with its share of the 4.3 %:

- Probes, 0.6. Boxes with a rare fingerprint measure each other with full-size trains over several hops, and a wiped box searches in full unless eight former neighbors have contacted it.
- The first part of a delta goes to a dead neighbor 13 times, about 0.2. Pings instead would need a round trip where one delivery suffices now. By calculation, a delta through a lossy relay would then fail once in 550 instead of 46,000.
- The tree keeps its edges over links that have slowed, 0.3, and 20 new fingerprints are offered and then pulled by every box, about 0.3.
- The ring's distant comparisons while successors are dead, about 0.15. They carry revocations.
- Sending keys instead of bits would shrink a delta by only a third, by calculation.
