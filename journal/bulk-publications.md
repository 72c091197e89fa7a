# The cost of a publication

Figures are from the simulator with the stand-in on `building`, unless stated. "p99" is p99 excess TTFT in seconds, and "maximum" is
the control packets/s of the busiest five minutes.

## Problem

A temporary patch counted packets by message type. In the busiest window of `published`, chunks were 59 of 213 packets/s, and pulls and pushes
with their responses about 100: templates overtook their batches and were flooded. By reading, a sync or an earlier fallback push carried them ahead.
An edit, or a template that extends another, also carried its whole text.

## Changes

- Syncs and fallback pushes omit the records of a paced batch while it is in transit. A series of batches shares its fallback pushes.
- A batch has a dictionary: the previous version, the template with the longest common prefix, or the member list. A peer without it gets the plain batch.
  An edit of a text of 14 chunks costs 5 packets per box. Batches are filled by compressed size.
- One publication leads a batch, not all. With batches over 60 s apart, publications always had precedence, and starved the advertisements with their signatures.
- A request that names a queued template downloads it from the batcher.
- The origin signs four new templates at a time, the most used first, and sends each to its verifier. A user of a later one asks the origin for it.

The changes were not measured one by one. Except in `published`, the later build also had the stubs below, which only `publication-burst` sends.

| Workload, seeds | p99 before, after | Maximum before, after |
| --- | --- | --- |
| `published`, 1 and 2 (intermediate builds) | 12.1, 12.4; 12.4, 12.1 | 213, 180 |
| `publication-burst`, 1 and 2 (without stubs, the new precedence and the order by use) | 24.1, 24.0 | 264, 206 |
| `repeated-edits`, 1 | 24.3, 22.0 | 294, **279** |
| `scale`, 1 and 2 | 15.6, 15.9 | 263, **261** |
| `house-update`, 1 and 2 | 13.2, 12.8 | 237, 245 |
| `cold-start`, 1 to 8 | 16.1, 15.8 | 235, 242 |
| `peak`, 1 to 5 | 11.6, 11.4 | 206, 214 |
| `default-cache`, 1 | 0.3, 0.3 | 208, 219 |

Advertisements use their whole budget after an edit, so compression delivers more of them and saves few packets. Summaries are 110 to 135 packets/s of
`repeated-edits`, and rendezvous messages 50. In `scale`, 14 batches of two advertisements each cost 80 packets/s, because the budget is per box.

## Rooflines

1,000 texts of 7,000 random letters are 3,250 packets per box: 2.2 hours at 250 packets/s, and 3.6 at the 150 that other traffic leaves. With 200 boxes they
still take 6.2 hours, at no more than 95 packets per box in five minutes instead of 114.

The one trusted box must compute every text: about 1,200 s for `publication-burst`, whose measurement ends after 780 s. That workload's clients also stop marking a text at
its publication, so a box without the record treats it as private. I first blamed only the signatures, and the p99 did not move.

## Stubs: built, not shipped

Commit 7f44e7f, on the branch `records-stubs`, sends each queued record without its text, in about 90 bytes. A box whose client sends the text restores the record and verifies
the operator's signature. With the new precedence and order, `publication-burst` had a p95 of 8.5 instead of 11.1, and a p99 of 21.5.
Its test with 200 boxes fails, because a box does not restore the record. The cause was not found.

With that build, 200 real processes on five loaded cores took 1,000 `kvmesh template publish` commands at 0.2 s each, the last as fast as the first. Two boxes that
lacked the last template answered a request for it at once. Both computed it: it could not be fetched 98 s after its first answer.

## What did not help `cold-start`

About half of the prompts with an excess above 15 s come within 100 s of their template's first use.

| Change, seeds 1 to 8 | p99 |
| --- | --- |
| None | 15.8 |
| Advertisements of long templates first | 16.1 |
| That, and evenly paced batches | 15.8 |
| Templates from 1,024 tokens advertised before their signature | 15.9 |

## When the batcher fails

The audit confirmed 30 publications on 204 real processes, and killed the batcher. All 20 requests for them got a 404, and some did for ten minutes:
only the batcher had been told, and a lookup ended at the first candidate without the record.

A publication is now confirmed once one of the other three candidates has saved it too, or after 15 s. A lookup asks all four, and is made for
twice the stall timeout after the last batch, which covers the flood that ends a stall. My first version counted the publisher as that second candidate,
and failed its test, which kills the publisher too. If the batcher and the substitutes that have the record are all down, the 404 remains until that flood.
