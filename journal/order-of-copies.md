# The order of copies after an edit or a wipe

Simulator, SmolLM2's profile, `building`. Figures are TTFT in seconds, and each row is one run. The slowest 1 % are 9 to 13 prompts, so their mean moves by about a second with any change of timing.
"Small" runs have 200 boxes with 1 GB, 3,000 prompts an hour, and the packet budget per box of a mesh of 600. "One edit" is `default-cache` with the edit of `house-update` at 60 s.

## Problem

- **After an edit,** a box with 1 GB had written 600 of its daily 900 MB, and reserved three quarters of the rest for further edits. It therefore divided the copies like a small cache, and each waited for the airtime budget, although the box had every text.
  A template with 50 users and 1,581 tokens still took 8 s after nine minutes.
- **After a wipe of 90 %,** no block had two thirds of the neighbors as holders, so no box counted as catching up. Boxes waited for the budget for 81 % of the peak.
- All boxes computed in one order, so a template was on every neighbor or on none. A staged copy is in no summary for about 20 minutes, so another order alone would help no neighbor.

## A model first

Twenty lines: 24 neighbors at 70 to 210 tokens/s, no contention, no write budget, signatures after 45 s, and the mean of 60 seeds. "Designated" multiplies the priority of a box's designated fifth of the templates, and a prompt asks its nearest designated neighbor without a summary.

| Order | Edit: slowest 1 % | p99 | Over 2 s | Wipe: slowest 1 % | p99 | Over 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| Uses | 12.1 | 8.6 | 38 | 11.9 | 9.1 | 116 |
| Uses × length | 10.9 | 8.0 | 47 | 11.6 | 8.9 | 124 |
| Uses × length⁴, as the planner's cost implies | 10.1 | 8.1 | 78 | 11.5 | 8.8 | 175 |
| Uses × length², designated × 5, found only by summaries after 300 s | 10.6 | 8.1 | 61 | 11.5 | 8.8 | 145 |
| Uses, designated × 10 | 9.0 | 5.9 | 36 | 11.4 | 8.6 | 126 |
| **Uses × length, designated × 10** | 8.4 | 5.7 | 39 | 11.3 | 8.5 | 131 |
| Uses × length, designated always first | 8.5 | 5.8 | 44 | 11.3 | 8.5 | 159 |

So no order helps the slowest 1 % after a wipe: they arrive before the engine has had time.

## Design

1. While flash suffices, designated holders replace elections down to a write coverage of 10 %, instead of 60 %. A copy of a local text then waits for no budget. An elected copy stays exempt from most of the write price, because a small mesh can lack a designated holder.
2. The order is uses × the tokens that the box will keep, times ten for a designated template without a near holder.
3. A prompt asks its nearest designated neighbor, unless a summary shows a holder of a similar rate. That takes one contact, and leaves two for a rendezvous box and its hint.
4. A box that starts without blocks and state, but with advertisements, has lost those templates. It waits for its first neighbor, and then only its engine paces it. This needs no timer, and does not apply to a new building or a model switch.

## Results

Cells are the slowest 1 % / the p99 / the slowest 5 %. Packets are the control packets/s of the busiest five minutes, and the channel is that window's busiest collision domain.

| Case | Change | TTFT | Over 2 s | Packets | Channel (%) |
| --- | --- | --- | --- | --- | --- |
| One edit, small, seed 1 | None | 13.5 / 8.9 / 7.8 | 107 | 101 | 3.3 |
| | 1 and 2 | 13.0 / 7.8 / 6.8 | 84 | 104 | 2.8 |
| | 1 to 3, with designated templates always first | 13.6 / 8.2 / 6.3 | 79 | 106 | 2.8 |
| The same, seed 2 | None | 12.8 / 8.9 / 7.6 | 107 | 105 | 3.4 |
| | All | 9.9 / 7.0 / 4.9 | 56 | 114 | 3.2 |
| One edit, small, 100 templates, so that the writes suffice | None | 8.7 / 5.2 / 3.5 | 20 | 77 | 2.3 |
| | 2 and 3 | 7.2 / 4.7 / 3.0 | 21 | 77 | 2.2 |
| One edit, 600 boxes, seed 1 | 0.8.0 | 12.1 / 8.8 / 7.5 | 173 | 286 | 4.7 |
| | 1 to 3, with designated templates always first | 11.6 / 8.7 / 6.1 | 134 | 218 | 3.6 |
| `edits-300`, small | None | 18.5 / 13.0 / 11.9 | 137 | 133 | 4.0 |
| | 1 to 3 | 18.2 / 13.5 / 12.0 | 124 | 129 | 5.6 |
| `wipes-90`, small, seed 1 | None | 11.2 / 10.0 / 8.1 | 191 | 421 | 17.5 |
| | 2 to 4, with designated templates always first | 10.5 / 9.4 / 7.1 | 106 | 527 | 23.2 |
| | That, waiting for eight neighbors instead of one | 11.2 / 10.4 / 7.8 | 121 | 480 | 18.4 |
| The same, seed 2 | None | 12.2 / 8.8 / 7.9 | 183 | 427 | 16.2 |
| | All | 11.8 / 8.4 / 7.4 | 101 | 532 | 23.1 |
| `wipes-90`, 600 boxes, seed 201 | None | 15.4 / 11.1 / 9.8 | 307 | 1,281 | 33.9 |
| | All | 15.1 / 10.5 / 8.9 | 181 | **1,539** | **47.6** |
| `default-cache`, 600 boxes, seed 1 | None | 5.8 / 1.29 / 2.0 | 7 | 214 | 2.6 |
| | All | 5.8 / 1.29 / 2.0 | 7 | 218 | 2.6 |

`default-cache` has a p99 excess of 0.79 s. No run had a violation. Changes 1, 2 and 4 were separated only in the model. The refill's cost is its texts: wiped boxes compute for 90 % of the peak instead of 14 %, and send seven times as many packets for texts. Waiting for eight neighbors saves most of the first minutes' extra airtime, but gives up much of the gain.

## What stands in the way

| Case, 600 boxes unless stated | Slowest 1 % | Limit with links and engine | Why |
| --- | --- | --- | --- |
| One edit, seed 1 | 11.6 | 9.6 | Within twice the limit |
| `wipes-90`, seed 201 | 15.1 | 5.7 | Seven of the slowest 12 came within 60 s of their box's start, and six of those fetched nothing. The limit assumes a holder at 8 Mbps from the first second, but a box must first find its neighbors, and only one in ten has a cache. Two more fetched at about 40 tokens/s |
| `edit-and-republish`, small | 13.6 | 4.0 | A prompt's text is first an unknown marked one, and then a published one that only its origin can sign: 140 texts take that engine about 1,000 s. By calculation, the 280 templates take most of that day's writes. Control traffic takes 38 % of the busiest channel |
| `newcomers`, seed 201, before these changes | 9.1 | 5.8 | Within twice the limit. Six of 12 are first uses |
| `rolling-failures`, 1,000 boxes, seed 201, before these changes | 9.6 | 5.2 | Within twice the limit. Small caches keep their old order |

## What failed

- **Deriving a republished text's advertisement locally,** so that copies need not wait for the origin. In a small `edit-and-republish`, the slowest 5 % took 8.5 s instead of 10.3, but holders then polled for signatures that did not exist: 47,000 rendezvous packets instead of 9,300, and 49 % of the busiest channel instead of 40 %. Without it, this design has 9.6 s and 38 %.
- **Signing the most used of many edits first** ([patch](patches/sign-edits-by-use.patch)). I expected the origin's order to matter most. The slowest 1 % had 14.4 s with it and 13.6 s without, and the slowest 5 % 9.6 s in both runs.
- **No delay for any copy of a local text.** A new template's verifier then copied it before it had the origin's signature. One member's texts cost another box 750 s instead of at most 740, and [P1020](bugs/P1020-withdrawal-hides-another-advertisement.md) appeared. Only copies after an edit or a wipe start at once.
- **Reserving writes for one further edit, instead of up to four,** gave 12.8 / 7.8 / 5.3 s and 48 prompts over 2 s in the small edit of seed 1. It spends what a day of edits needs, which was not run, so the forecast stays.

The full-size runs and the small runs with all changes preceded the return of that delay. [P102](bugs/P102-reordering-limits-transfers.md) was not tried again.
