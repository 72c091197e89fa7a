# Where the time goes

The main job is a resident's wait for the first token at the morning peak: 5,000 boxes in ten zones, at 37,500 prompts an hour, while a fifth of them fail and half of those return.

**The median and the p99 are within 1.3 times the limit. The slowest 1 % are at 8 times**, because a zone computes a marked text at its first use there, although other zones have it.

## At 5,000 boxes

One simulation of `587caf96`, which took 25 minutes and 44 GB. It had no violation. Another 858 prompts went to boxes that were down. `large-site`, without the faults, was not run; the p99 was 1.49 s before them and 1.37 s after.

`large-site-faults-estate`, seed 201, 5,000 boxes, simulated time.

| 6,034 answered prompts, seconds | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- |
| TTFT | 0.44 | 0.88 | 1.40 | 21.61 |
| Ideal cache | 0.26 | 0.46 | 1.12 | 4.77 |
| Limit: no queue, and the least restoring | 0.34 | 0.71 | 1.14 | 1.64 |

| Mean seconds | Typical (p45 to p55) | Fastest 90 % | Slowest 1 % |
| --- | --- | --- | --- |
| **TTFT** | **0.441** | **0.442** | **6.686** |
| Ideal cache | 0.347 | 0.298 | 0.482 |
| Limit: no queue, and the least restoring | 0.367 | 0.350 | 0.832 |
| TTFT / limit | 1.2 | 1.3 | 8.0 |
| Computing: the user's own text | 0.287 | 0.245 | 0.284 |
| Computing: the first token | 0.100 | 0.100 | 0.100 |
| Computing: a template's first use in the zone | 0 | 0 | 5.764 |
| Computing: a template, with no holder worth a transfer | 0 | 0 | 0.007 |
| Restoring: flash reads that no decoding overlaps | 0.015 | 0.018 | 0.020 |
| Restoring: decoding | 0.037 | 0.077 | 0.246 |
| Receiving, and computing meanwhile | 0 | 0 | 0.019 |
| Waiting for a lookup, and computing meanwhile | 0 | 0 | 0.042 |
| Waiting for a signed copy, and computing meanwhile | 0 | 0 | 0.037 |
| Waiting for a holder or its timeout, and computing meanwhile | 0 | 0 | 0.001 |
| Waiting for the engine: another prompt | 0.001 | 0.001 | 0.134 |
| Waiting for the engine: a step of idle work | 0.001 | 0.002 | 0.003 |
| Waiting for a quorum read or a newer text | 0 | 0 | 0.028 |
| Waiting for the previous turn or the box's start | 0 | 0 | 0 |
| Unattributed | 0 | 0 | 0 |

| Slowest 1 %: longest activity | Circumstance | Prompts | Mean TTFT | Limit |
| --- | --- | --- | --- | --- |
| Computing: a template's first use in the zone | template with 0 earlier user(s) in the zone | 36 | 10.00 | 0.62 |
| Restoring: decoding | no template, or a common one | 10 | 1.47 | 1.16 |
| Computing: the user's own text | no template, or a common one | 9 | 1.56 | 1.41 |
| Waiting for the engine: another prompt | no template, or a common one | 2 | 3.88 | 0.78 |
| Receiving, and computing meanwhile | template with 1 earlier user(s) in the zone | 1 | 1.58 | 0.36 |
| Computing: the user's own text | template with 1 earlier user(s) in the zone | 1 | 1.59 | 1.45 |
| Waiting for a quorum read or a newer text | fault: the box has just restarted or resumed | 1 | 2.00 | 0.26 |
| Waiting for a lookup, and computing meanwhile | fault: the box has just restarted or resumed | 1 | 6.22 | 0.55 |

| Phase, seconds | Boxes | 50 % | 90 % | Last | Unfinished | Limit | Counted as |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Joining: knows every member | 5,000 | 145 | 156 | 203 | 0 | 125 | until the zone's last box is installed |
| Publication: has the text | 5,000 | 5.4 | 6.0 | 7.4 | 0 | 0.18 | the text at the highest link rate, once for each radio of a collision domain |
| Publication: its state is on flash | 5,000 | 21.0 | 21.7 | 42.5 | 0 | 10.8 | that, and the prefill of the whole text |
| Copying: has 90 % of the zone's library on flash | 5,000 | 7,873 | 8,573 | 12,102 | 48 | 7,914 | computing each block as soon as any box of the zone has it |
| Restart: is current | 495 | 228 | none | 231 | 246 | none | one round trip to a quorum, which is not measured |
| Restart: serves 90 % of its earlier blocks | 495 | 29.3 | 30.5 | 31.4 | 0 | 26.6 | reading the blocks that survived, and computing the others |

| Phase | Box time up to the 90 % | Channel busy | The last 10 %, against the others |
| --- | --- | --- | --- |
| Joining: knows every member | waiting for the installer 86 %; waiting for member records 14 % | 35.3 % | waiting for member records +16.4 s |
| Publication: has the text | waiting for the text 100 % | 2.4 % | waiting for the text +1.4 s |
| Publication: its state is on flash | computing 52 %; waiting for the text 24 %; waiting for the engine or the write 24 % | 4.2 % | waiting for the text +1.3 s; answering +0.54 s |
| Copying: has 90 % of the zone's library on flash | no demand known 39 %; waiting for the airtime budget 39 %; computing 16 %; random delay or backoff 5 % | 1.1 % | waiting for the airtime budget +2,365 s |
| Restart: is current | waiting for a quorum read 92 %; computing 7 % | 1.5 % | waiting for a quorum read +98.4 s |
| Restart: serves 90 % of its earlier blocks | on disk 99 %; answering 1 % | 2.5 % | on disk +1.5 s; answering +0.46 s |

"None" at 90 % means that fewer boxes had finished when the run ended, about 600 s into the peak.

## The distance from the limit, and what stands in the way

| Row | Times the limit | What stands in the way, and the measurement |
| --- | --- | --- |
| Typical prompt | 1.2 | The engine: 0.39 of 0.44 s compute the user's text and the first token. Waiting is 0.002 s |
| p99 | 1.2 | Long user texts, and the decoding of long templates: 20 of the slowest 61 prompts, at about 1.5 s. The site fetched only 280 of 7.6 million tokens at the peak |
| Slowest 1 % | **8.0** | More work. 36 of the 61 are a template's first use in their zone, and take 10.0 s against 0.62. Each of these templates had at least 7 earlier users elsewhere in the site. Faults explain two prompts, and queues two |
| Last prompt | **13** | The same |
| Joining | 1.25; the last 1.6 | The installer takes 125 of 156 s. The last boxes then wait for records, on a channel that is 35 % busy |
| A publication's text | **33** | Coordination: the channel is 2.4 % busy. One building of 600 needs 2.3 s, or 13 times the limit. The rest is between zones, whose cables take 200 ms instead of 2 ms [in the history](large-simulations.md), so 6.0 s is pessimistic. The steps were not timed separately |
| Its state | **2.0** | 10.6 s of prefill, after the text's 4.9 s, and the 5 s for which a write waits for further edits. Prompts can use the state before that write |
| Copying | 1.08; the last 1.5 | Demand: a zone learns of a template only at its first use there, which this limit accepts. Computing takes only 1,280 s. The last 10 % wait 2,365 s longer for the airtime budget, on a channel that is 1.1 % busy, and 48 had not finished at the end |
| Current after a restart | Not measured | On purpose: without a request, a box reads the quorum [at a random time](quorum-reads.md) within 500 s. A request starts the read at once: 21 prompts were delayed by one, for at most 1.7 s |
| Serving after a restart | 1.15 | The card: every block is read before it is announced. The box's own prompts do not wait for that |

So the only row that costs residents much is the first use in a zone. If those 36 prompts ran at their limit, the p99 would be 1.27 s instead of 1.40 (calculated), and only 4 prompts instead of 40 would take over 2 s.
They are 0.6 % of the prompts. Above 1 %, as with a larger library or a shorter history, they become the p99.

No tuning reaches that. A marked text is shared [with its building](../docs/clients.md), and the limit assumes that it is shared with the site. That would change what a mark promises, and only the operator's log crosses zones, so it was not built.
An operator can already publish a common template, which then reaches every zone.

`score` gives this run a p99 excess of 0.92 s. It counts one failure: a box was killed 12 s into a prompt that another had interrupted, and the model, which never preempts, expected it to have ended.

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
python3 -m bench workloads generate runs/workloads --seed 201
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
