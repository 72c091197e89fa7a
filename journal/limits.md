# The limits of the main job

**Question.** At which load, library, mesh size, link quality, share of failures and rate of edits does the p99 excess pass 1 s, and what gives way first?
`bench/workloads/limits.py` changes one property of `default-cache` at a time. Its runs at full size need about 150 GB together, so they ran on separate machines.

```sh
python3 -m bench workloads matrix --output-directory runs --seeds 201 --workloads load-16-building wipes-90-building \
    --engine-profile bench/profiles/smollm2-135m.json
```

## Results

One simulation each of `cc81a242`, with seed 201 and 600 boxes. `default-cache` itself has about 0.8 s. No answer was wrong in any run.
"Domain" is the control airtime of the busiest collision domain, at the peak and in the worst five minutes. The last column comes from `tail`, and from [`breakdown`](where-the-time-goes.md#hard-cases-at-600-boxes) where that was run.

| Pushed | Workload | p99 excess (s) | TTFT p50 / p99 (s) | Domain (%) | The slowest 1 % |
| --- | --- | --- | --- | --- | --- |
| Load | `load-4` (18,000 prompts/h) | 0.75 | 0.45 / 1.3 | 1.7; 2.5 | |
| | `load-16` | 4.3 | 0.47 / 10.3 | 2.5; 3.1 | Queue behind their own box's answers |
| | `load-32` | 101 | 0.52 / 202 | 3.4; 5.0 | |
| | `load-64` | 191 | 0.62 / 639 | 3.7; 8.6 | 113 of 53,026 are refused: their box's queue of 256 is full |
| Library | `library-400` (twice the templates) | 1.4 | 0.48 / 6.2 | 1.4; 2.3 | |
| | `library-1000` | 4.7 | 0.44 / 12.2 | 2.1; 3.0 | Fetch a template that their box has not copied |
| | `library-5000` | 5.2 | 0.45 / 11.7 | 2.2; 4.0 | The same |
| Idle time | `history-2` (an hour, with a quarter of the prompts) | 2.9 | 0.50 / 9.4 | 2.0; 2.3 | |
| | `history-0` | 7.4 | 0.57 / 12.3 | 2.5; 3.0 | Fetch, mostly after a single earlier use |
| | `new-library` | 11.1 | 0.48 / 16.6 | 3.0; 3.5 | The same, or compute after a single earlier use |
| Edits | `edits-300` (all of the house text) | 6.5 | 0.44 / 11.3 | 5.3; 7.9 | Fetch templates that extend the new text |
| | `edits-60` | 5.8 | 0.63 / 17.0 | **13.6; 21.8** | |
| Failures | `failures-50` | 0.76 | 0.48 / 1.2 | 1.8; 2.8 | |
| | `failures-80` | 1.3 | 0.42 / 1.8 | 3.4; 3.8 | Restore from their own flash (three prompts) |
| | `wipes-20` | 4.3 | 0.47 / 4.8 | 3.4; 6.7 | Fetch |
| | `wipes-90` | 10.6 | 0.65 / 11.2 | **12.5; 31.9** | Fetch or compute, while copies wait for the airtime budget |
| Links | `loss-0.1` | 0.88 | 0.44 / 1.4 | 1.5; 4.4 | |
| | `slow-links` (0.5 to 2 Mbps) | 6.2 | 0.44 / 6.8 | 2.6; **10.3** | Fetch |
| | `loss-0.25` | | | | **The mesh does not form:** after an hour, the first box knows 464 of 600 members |

`boxes-2400`, in one radio mesh, formed and was stopped after 38 minutes, half way through its history.

## What gives way

- **The median never does.** It stays below 0.7 s in every run that formed a mesh.
- **Load: the box's own engine.** The boxes' loads are skewed, so at 16 times the peak the busiest ones get prompts faster than they answer them. The ideal cache queues there too, and any restoring lengthens every later wait. The mesh is not involved.
- **Library, idle time, wipes and slow links have one cause.** The 1 s holds because more than 99 % of the prompts find their template on their own flash. Once over 1 % fetch, the p99 is a transfer: 750 tokens are 2.5 MB, or 2.5 to 10 s on one link of 8 to 2 Mbps.
  So these rows are near the links' limit for a fetch, and only earlier copies can lower them. For the library, 1 GB holds 300,000 tokens, or about 350 templates.
- **Failures cost nothing while disks survive,** since a prompt needs no other box.
- **Control traffic is the weakest part.** Mass wipes and repeated edits take up to three times its budget, and the budget in turn delays the copies that would end the wait. No physical limit forces that; [the least bytes](airtime-budget.md) under faults are a sixth of what is sent.
- **Loss multiplies over hops.** At 25 % and without the radios' own retransmissions, a round trip over six hops succeeds once in 32 tries. That is [S28](bugs/S28-late-revocations.md)'s regime, though this run was not traced.

I expected the share of failed boxes to matter most, and the size of the library least. It was the other way round.

## Random faults at full size

**Question.** Do 40 seeds of 600 boxes, and 20 with `hwmp`, keep every promise on the last build? [One machine](fuzz-campaign-after-0.7.0.md) managed half of them, on earlier builds.

**No.** These ran on `2163dec9`. None had a wrong text, a leak or a lost block.

| Routing | Seeds | Failed | How |
| --- | --- | --- | --- |
| Free | 70000..70040 | 4 | 70007, 70026, 70029 and 70034: signatures take 37 to 141 s after the last fault, as in [P269](bugs/P269-late-signatures-in-a-mesh-of-four.md). All but 70026 fail on `cc81a242` too |
| `hwmp` | 70100..70120 | 8 | 70104, 70106, 70109, 70113, 70116 and 70118: the worst catalog takes 31 to 124 s, in two with late signatures. 70103: a revocation takes 178 s. 70119: at the end, boxes still lack neighbors, members and confirmed edits, as in [H264](bugs/H264-collapse-after-first-joins.md) |

The comparisons with those bugs are by symptom. None of these seeds was traced.

## The builds of the manual's figures

The tables of docs/performance.md ran on `3629c297`, except `large-site-faults` (`587caf96`) and seed 201 of `day-of-edits` (`cc81a242`); its seed 202 was stopped during its checks. The power cuts of docs/guarantees.md ran on `a0aaa7fa`.
Under faults, the domain's share was 4.0, 3.9 and 7.8 % on seeds 201 to 203; the last is not traced. `stampede` had a p99 excess of 10.7 s and at most 226 packets/s on those seeds.
