# Where the time goes

The main job is a resident's wait for the first token at the morning peak. This table is of 600 boxes under every kind of fault, in one run of `3629c297`. It is not of the full size of 5,000.

`faults-default-cache-building`, seed 103, 600 boxes, simulated time.

| 1,142 answered prompts, seconds | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- |
| TTFT | 0.46 | 0.94 | 6.02 | 11.70 |
| Ideal cache | 0.27 | 0.48 | 4.76 | 16.65 |
| Limit: no queue, and the least restoring | 0.35 | 0.72 | 4.76 | 16.65 |

| Mean seconds | Typical (p45 to p55) | Fastest 90 % | Slowest 1 % |
| --- | --- | --- | --- |
| **TTFT** | **0.453** | **0.467** | **7.608** |
| Ideal cache | 0.344 | 0.294 | 6.603 |
| Limit: no queue, and the least restoring | 0.380 | 0.374 | 6.688 |
| TTFT / limit | 1.2 | 1.2 | 1.1 |
| Computing: the user's own text | 0.307 | 0.253 | 0.089 |
| Computing: the first token | 0.100 | 0.100 | 0.100 |
| Computing: a template's first use in the zone | 0 | 0 | 3.931 |
| Computing: a template, with no holder worth a transfer | 0 | 0 | 0.953 |
| Restoring: flash reads that no decoding overlaps | 0.013 | 0.017 | 0.004 |
| Restoring: decoding | 0.026 | 0.091 | 0.077 |
| Receiving, and computing meanwhile | 0 | 0 | 0.419 |
| Waiting for a lookup, and computing meanwhile | 0 | 0 | 0.370 |
| Waiting for a signed copy, and computing meanwhile | 0 | 0 | 1.424 |
| Waiting for a holder or its timeout, and computing meanwhile | 0 | 0 | 0.002 |
| Waiting for the engine: another prompt | 0 | 0 | 0.233 |
| Waiting for the engine: a step of idle work | 0.007 | 0.006 | 0.006 |
| Waiting for a quorum read or a newer text | 0 | 0 | 0 |
| Waiting for the previous turn or the box's start | 0 | 0 | 0 |
| Unattributed | 0 | 0 | 0 |

| Slowest 1 %: longest activity | Circumstance | Prompts | Mean TTFT | Limit |
| --- | --- | --- | --- | --- |
| Computing: a template's first use in the zone | template with 0 earlier user(s) in the zone | 6 | 8.16 | 8.03 |
| Waiting for a signed copy, and computing meanwhile | no template, or a common one | 3 | 7.10 | 2.80 |
| Computing: a template, with no holder worth a transfer | fault: the box has just restarted or resumed | 1 | 6.02 | 16.65 |
| Waiting for a signed copy, and computing meanwhile | fault: the box has just restarted or resumed | 1 | 6.14 | 6.09 |
| Receiving, and computing meanwhile | no template, or a common one | 1 | 8.89 | 0.94 |

| Phase, seconds | Boxes | 50 % | 90 % | Last | Unfinished | Limit | Counted as |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Joining: knows every member | 600 | 186 | 198 | 211 | 0 | 150 | until the zone's last box is installed |
| Publication: has the text | 600 | 1.9 | 2.3 | 3.2 | 0 | 0.18 | the text at the highest link rate, once for each radio of a collision domain |
| Publication: its state is on flash | 600 | 17.5 | 18.0 | 18.9 | 0 | 10.8 | that, and the prefill of the whole text |
| Copying: has 90 % of the zone's library on flash | 600 | 5,999 | 6,204 | 9,213 | 0 | 5,550 | computing each block as soon as any box of the zone has it |
| Restart: is current | 120 | 259 | none | 599 | 13 | none | one round trip to a quorum, which is not measured |
| Restart: serves 90 % of its earlier blocks | 120 | none | none | 28.6 | 80 | 1,311 | reading the blocks that survived, and computing the others |

| Phase | Box time up to the 90 % | Channel busy | The last 10 %, against the others |
| --- | --- | --- | --- |
| Joining: knows every member | waiting for the installer 80 %; waiting for member records 20 % | 37.7 % | waiting for member records +17.4 s |
| Publication: has the text | waiting for the text 100 % | 8.4 % | waiting for the text +0.59 s |
| Publication: its state is on flash | computing 61 %; waiting for the engine or the write 28 %; waiting for the text 11 % | 4.5 % | waiting for the text +0.59 s |
| Copying: has 90 % of the zone's library on flash | waiting for the airtime budget 65 %; computing 20 %; no demand known 13 %; random delay or backoff 2 % | 1.6 % | waiting for the airtime budget +1,138 s |
| Restart: is current | waiting for a quorum read 61 %; computing 39 %; answering 1 % | 4.3 % | waiting for a quorum read +209 s; computing +123 s |
| Restart: serves 90 % of its earlier blocks | computing 65 %; waiting for the airtime budget 20 %; no demand known 7 %; on disk 4 %; waiting for the engine 2 %; answering 1 % | 3.5 % | computing +403 s; waiting for the airtime budget +124 s; no demand known +45.8 s; 42.6 times the work |

## Hard cases at 600 boxes

One run each, of [the sweep's workloads](limits.md) with seed 201, and of `default-cache` and `power-cut` with seed 103. Rows with a star ran on `3629c297`, and the others on `d4a52522`. Times are means in seconds, with the limit in brackets.

| Workload | Fastest 90 % | Slowest 1 % | Where the excess goes | So |
| --- | --- | --- | --- | --- |
| `default-cache` | 0.46 (0.37) | 4.1 (3.9) | Nowhere: 3.2 s of the tail are first uses | Only a faster engine helps |
| `faults-default-cache`* | 0.47 (0.37) | 7.6 (6.7) | 1.4 s without a signed copy, 0.4 s in lookups | |
| `power-cut`* | 0.46 (0.36) | 8.2 (6.4) | 1.4 s of quorum reads, and 2.8 s before P115's fix. One prompt took 11 s for 0.25 s of work | Coordination |
| `edits-300` | 0.71 (0.59) | 15.1 (10.9) | For 12 s after an edit, every box computes the new text at once | Less work: `--when-ready` |
| `new-library` | **1.29 (0.62)** | 19.9 (14.9) | 0.42 s of the bulk are transfers. 14.6 s of the tail are first uses | Links and the engine |
| `wipes-90`* | **1.02 (0.37)** | **15.1 (2.0)** | Wiped boxes wait for the airtime budget for 85 % of the peak, and compute for 10 %. None has refilled at its end | Coordination: send fewer packets for a copy |
| `load-16` | 0.46 (0.35) | **52.9 (0.6)** | 46 s in the queue of the prompt's own box. The ideal cache needs 24 s | Less work for each box. No cache helps |

In `load-16`, 3.1 s of the tail were unattributed, because a prompt took the event of an equally long one that had overtaken it. That is fixed, and the run was not repeated.
In `edits-300`, an edit's text reaches 90 % of the boxes in 2.2 s, but its state is on flash only after 85 s at the median, and in 330 of 1,800 cases never. Prompts use it from memory after 12 s. The cause was not traced.

## Method

```sh
python3 -m bench workloads generate runs/workloads --seed 103
target/release/kvmesh-lab simulate runs/workloads/large-site-faults-estate.jsonl \
    --engine-profile bench/profiles/smollm2-135m.json --output-directory runs/site
python3 -m bench workloads breakdown runs/site
```

**All times are simulated.** The product's code runs on a modelled box: 112 tokens/s of prefill, 0.1 s for a generated token, 0.335 ms to decode a token's state, flash reads at 20 MB/s, and links of 2 to 8 Mbps with 2 % loss.
Flash writes, cryptography and the node's other code take no time there, so "on disk" counts only reads, and all boxes are equally fast.

### Prompts

A node times each prompt's activities, and reports them in one trace event at the first token. The lab adds the waits outside that run, and writes `times_s` to `prompts.jsonl`. The rest of the TTFT is "unattributed".

- **The engine never waits for the network.** It computes a template from the front while it fetches from the back. So the time in which it computes shared tokens counts as what the fetch was doing.
- A quorum read overlaps the prompt's run, and a flash read the decoding of the previous block. Only the excess counts.
- "Waiting for a signed copy" means that the rendezvous box replied "pending" without a holder. One that has just restarted replies so too.
- The **ideal cache** is that of `score`: free transfers and no restoring, but a prompt queues behind the previous answer. The product preempts, so it can beat that.
- The **limit** has no queue. It is the prefill of the tokens that no earlier prompt or publication of the whole site had, one generated token, and the decoding of all other state, except that of the most common text, which an idle engine holds.
  It omits the five tokens of the chat's markers. It is too low while another box is still computing a new text, and too high for a box with another model that has prepared the published text.

### Phases

A task is one box's part of a phase, and its time counts from the phase's start for that box. The limit in the table is the 90th percentile of the tasks' limits.

| Phase | From | Until |
| --- | --- | --- |
| Joining | The start of the zone's first box. One is installed every 0.25 s | The box knows the whole zone, sampled every second |
| Publication, edit | The operator's command | The box has the text; the last block of its state is saved or staged on flash |
| Copying | The zone's first shared block | The box has had on flash 90 % of the tokens of the library: the blocks that five boxes of its zone stored before the peak |
| Restart | The process's start | A quorum read has ended; 90 % of the tokens that the box served before are servable again |

At each instant, a box counts as the first of: down, cut off, computing in the background, answering, and the phase's wait. For copies, the planner reports that wait: the constraint that delays its next copy.
Sending overlaps all of these, so it has its own column: the mean share of the time in which frames occupied the medium around a radio.

`run` on processes gives the same tables, with the phases before the peak from its simulated history. With `--model`, it has no joining phase, and the limits need an `--engine-profile`.

### Cost and checks

On `faults-default-cache` (600 boxes, seed 103), every earlier field of `prompts.jsonl` and `report.json` is identical with and without the instrument. It took 396 s of CPU time instead of 390, and 6.32 GB instead of 6.16, once each, on a loaded machine.
Tests compare the split of a TTFT with a profile's arithmetic, and two phases and the limits with hand-calculated cases.

### Wrong guesses

- **The ideal cache as the limit.** On `smoke`, the fastest 90 % of the prompts took 0.7 times that "limit", because the ideal cache does not preempt.
- **One event for each change of a prompt's activity** would have added about 1.4 million events at 5,000 boxes (estimated). The existing `CauseTimer` sums them on the node.
- **One resident text.** With edits, the limit charged the restoring of each new version of the house text, and exceeded the measured median (0.59 against 0.44 s). It now follows the template's name.
- **A large share of waiting is not a large loss.** Boxes wait for the airtime budget for 60 % of the copying phase, yet 90 % finish close to the limit, because the last templates of the library appear late.
