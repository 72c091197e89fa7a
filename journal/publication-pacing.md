# Pacing publications

Figures are single simulations with SmolLM2's profile on `building`, unless stated. Texts have 600 to 2,400 tokens. "Maximum" is the control packets/s of the busiest five minutes, and "domain" the control airtime of the busiest channel in its worst five minutes.

## Problem

A loop of `template publish` filled the channel ([H639](bugs/H639-import-floods-the-mesh.md)). A confirmed change must reach every box within 60 s, so the mesh cannot queue it. The command must wait before it submits.

## Where the packets went

A temporary patch counted datagrams by message type. 600 boxes, 30 templates 35 s apart, before any change: a maximum of 340.

| Packets per box and template | Before | In a series now | Least |
| --- | --- | --- | --- |
| Chunks of the text | 4.7 | 4.7 | 4.7 |
| Pushes of the entry, their responses, requests for chunks, listings, the command's quorum | 7.0 | 3.1 | 0.2, the entry's bytes |
| The advertisement with its signatures | 1.7 | 0.5 | 0.3 |
| Signature requests | 0.15 | 0.1 | 0 |
| Sum | 13.6 | 8.4 | 5.2 |

The rows of the first two columns are rounded from totals of different runs.

The periodic comparisons take 55 packets/s, and the summaries of the copies that boxes compute 10 to 35.

## The least an import needs

No packet may be a broadcast, so each box receives each byte once. 400 texts are 3.6 MB, 2.0 MB after DEFLATE, and have 1.8 MB of entropy. With entries and signatures, that is 2.3 MB per box, or 5.2 packets of 1,170 bytes per template: 1.25 million among 600 boxes.
At the 195 packets/s that the comparisons leave, that takes 6,400 s, and at the 170 that the summaries leave, 7,350 s. Airtime would allow 3,000 s, so packets bind from about 300 boxes on.

## Design

- **A ticket.** The command's box encodes the text as it would travel, and the command signs the resulting size and class. No member can fill a schedule.
- **A queue at that box.** Commands poll it, and hold no connection. Only the first of each class reserves a slot, so 400 waiting commands send no packet, and interrupted ones waste one slot per box.
- **Schedulers.** Three quorum members of every zone each keep a virtual clock, and answer with a delay. The box takes the longest of two responses per zone and of its own clock. A restart or a new set costs one burst.
- **Classes.** A removal waits only for removals, an edit for those and edits, and a new template for all. Each delays the later classes. After five quiet minutes, 30 s of the budget may be spent at once.
- **Cost** is the longer of the times in which the zone earns the packets and the airtime, by the scheduler's measured goodput. While advertisements exceed a third of their budget, the packet rate falls to as little as a quarter.
- **No wait without evidence.** A box stops waiting once no entry of the operator has arrived for five minutes, or for the cost of the largest text. After a quiet period, a dishonest scheduler can thus delay an edit by 20 s.
- **A pruned tree,** as in Plumtree, for first versions only. A box that it misses is reached by its next comparison, and reads the quorum if a request names the template. Edits keep every link, because a late one is a wrong answer.
- **Snapshots as differences,** by 64 bucket digests, and compressed receipts. By calculation, a command in ten zones of 500 with 400 templates moved about 5 MB over its box's radio links.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| The command computes its wait from the log's times | Concurrent commands all see the same free budget. It remains for a box of 0.8.0 |
| Each box limits itself by the publications that it sees | k boxes release k texts at once, and a small zone cannot see a large one's cost |
| The box holds the submission | The HTTP request times out after 120 s, and 256 waiting commands take every connection |
| A minimum interval between pushes, with slots in groups | Saves as much as the tree, but delays edits, and needs bursts of eight texts |
| Texts on demand | A box could no longer answer alone |

## Steps and wrong guesses

| Build | Case | Seconds per template | Maximum | Domain (%) |
| --- | --- | --- | --- | --- |
| Radios counted as for background work | 600 boxes, 40 templates | about 85 | 174 | 2.0 |
| The same | 200 boxes, 80 templates | about 40 | 118 | 3.1 |
| Radios from the median landmark; batched advertisements; 150 packets/s | 600 boxes, 40 templates | 33 | 256 | 3.9 |
| The same | 200 boxes, 80 templates | about 16 | 169 | 6.1 |
| The same | 3 zones of 120, 60 templates, 6 boxes | about 33 | 317 | 7.5 |
| And snapshots as differences, and the quorum's packets in the cost | 3 zones of 220, 30 templates, 6 boxes | about 38 | 329 | 3.6 |

- **I reused the background pacer's count of radios.** Eight landmarks are a noisy sample, and the longest of four estimates was three times too long. The median landmark fixed seed 1, but seed 11 still took 100 s per template. Landmarks now count only if the neighbors are all about equally near.
- **One entry in eight took every link,** to repair the tree. Two such floods in one window add 18 packets/s. Each pruned link now carries one entry in 32.
- **I took the texts for the cost of a site.** In three zones of 120, the command's streams were 1,130 packets per template. With differences they are 790 in three zones of 220.
- **A fixed rate** exceeded the limit beside other work: the history of `edit-and-republish`, which imports 140 templates into a new building, had 256 to 287 packets/s for 70 minutes. Hence the dependence on the advertisements.
- **I expected background work to yield.** It keeps 30 % of its budget, and one window of seed 11 had 251 packets/s. Its budget is now halved during an import.

## Results

The final rate is 140 packets/s. A limit in brackets is 250 packets/s per 600 boxes. Runs that were stopped have only the temporary patch's fixed windows, which omit about 3 packets/s, and no verdict of the checker.

| Case | Duration | Maximum | Domain (%) | Violations |
| --- | --- | --- | --- | --- |
| 600 boxes, 400 templates through one box, seed 11, stopped after about 7,500 s | | 193 to 236 (250) | | |
| 600 boxes, 50 templates through eight boxes, seed 12 | 1,890 s | **271** (250) | 3.3 | 0 |
| 3 zones of 500, 16 templates through eight boxes, seed 7 | | 592 (625) | 4.9 | 0 |
| `edit-and-republish`, seed 201, before the halving, stopped about 4,500 s after the edit | | 194 to **270** (250) | | |
| Its history, which imports 140 templates into a new building | | Up to **274** (250) | | |
| 120 boxes on `flat`, 30 templates, at 150 packets/s | | 125 | 1.3 | 0 |

At 38 s per template, 400 take 15,100 s: 2.1 times the 7,350 s beside the summaries, and 2.4 times the 6,400 s without them. 200 boxes without nodes had an edit on every box 2.5 s after its command began, in the middle of an import.

## What remains

- **P990.** With eight publishing boxes, the log's packets vary from 110 to 161 a second between windows, against 124 to 143 with one. My guess, not traced: the schedulers' clocks drift apart over a backlog, and the two that respond first change. Waiting for all three, or for one leader, should remove it.
- **The gap to the least** is a push and a request per box, and their repetitions. Chunks that follow a push unasked would save about one packet of 8.4.
- **Small zones** each give background work a whole mesh's budget, so three zones of 220 sent 329 packets/s together, and 110 each.
- **`flat`** is paced as one collision domain, which is five times as slow as the simulator's 3.8 MB/s would allow.
- **Not paced:** the command of 0.8.0, a new or reconnected zone's catch-up, and a computer that restores its replica.
- **P423 is not a publication's traffic.** A model switch of 600 boxes without prompts has a maximum of 379. The new fingerprints' records take about 85 packets/s, neighbor searches 40, and in the first window the file's messages 90.
- **P7** is summaries and signature requests after one edit, which no pacing of commands changes. `house-update`, seed 101, had 238 on an early build. `edits-300` was not run.
