# The manual's figures of 0.6.0 and 0.7.0

These predate [the airtime budget](airtime-budget.md) and the new engine. Unless stated, they pool seeds 101 to 116 on `building`. "Profile" is SmolLM2-135M at 40 tokens/s.

## 0.7.0

The other sections' figures are from 0.6.0. In 0.7.0, comparing records adds 50 to 70 control packets/s among 600 boxes, which background copies then lack.
The table compares the two releases on seeds 101 to 104. No run had a violation. The journal has [the method and a rejected remedy](cost-of-0.7.0.md).

| Workload, with the stand-in | p99 excess, 0.6.0 / 0.7.0 | Control packets/s | In the busiest five minutes of any seed |
| --- | --- | --- | --- |
| `default-cache` | 0.3 / 6.8 | 81 / 131 | 223 / 258 |
| `peak` | 11.3 / 12.1 | 58 / 115 | 209 / 245 |
| `faults` | 17.2 / 19.9 | 165 / 229 | 332 / 399 |
| `idle` | | 21 / 83 | 201 / 236 |

With the profile, `default-cache` has a p99 excess of 5.3 s in 0.7.0, a TTFT p50 / p95 / p99 of 1.0 / 4.2 / 6.5 s, and 0.7 s/s of airtime.

On 100 real processes (`python3 -m bench workloads short-peak`, 90 prompts), the two releases ran alternately on an idle 32 vCPU VM, without a violation.

| Three runs each | p95 excess | p99 excess, which is the slowest prompt's | Control packets/s | Peak RSS (MB) |
| --- | --- | --- | --- | --- |
| 0.6.0 | 8.0, 7.4, 8.9 | 14.2, 8.7, 14.1 | 74, 46, 44 | 58, 64, 66 |
| 0.7.0 | 7.9, 8.9, 8.5 | 11.5, 12.5, 11.5 | 36, 37, 33 | 55, 49, 50 |

## The morning peak

At the peak, 600 boxes receive 4,500 prompts an hour, after three hours of lighter use. The workload `default-cache` gives each box the default cache of 1 GB, and `peak` gives it 48 MB.
Airtime is summed over all links. "Maximum" is the rate of control packets in the busiest five minutes of any seed, including those three hours.

| Cache | Engine | Policy | p99 excess | Of single seeds | TTFT p50 / p95 / p99 | Airtime (s/s) | Control packets/s | Maximum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GB | Profile | `default` | 2.0 | 1.5 to 2.2 | 0.9 / 2.2 / 3.0 | 0.12 | 58 | 247 |
| 1 GB | Profile | `textbook` | 42.5 | 38.4 to 47.9 | 5.3 / 26.7 / 43.3 | 1.08 | 20 | 65 |
| 1 GB | Profile | `local-only` | 50.1 | 36.6 to 59.1 | 1.0 / 32.3 / 50.7 | 0.00 | 1 | 89 |
| 1 GB | Stand-in | `default` | 0.3 | 0.2 to 1.9 | 0.6 / 1.4 / 2.5 | 0.15 | 71 | 227 |
| 48 MB | Profile | `default` | 8.7 | 7.1 to 10.0 | 1.0 / 7.4 / 10.3 | 1.46 | 87 | 221 |
| 48 MB | Stand-in | `default` | 11.1 | 9.0 to 13.8 | 0.8 / 9.1 / 12.5 | 1.97 | 53 | 218 |
| 48 MB | Stand-in | `no-replication` | 23.7 | 19.3 to 27.8 | 0.8 / 14.9 / 25.2 | 3.08 | 43 | 112 |
| 48 MB | Stand-in | `textbook` | 43.3 | 34.9 to 51.3 | 5.0 / 26.2 / 44.4 | 1.46 | 21 | 63 |
| 48 MB | Stand-in | `local-only` | 50.5 | 37.2 to 56.3 | 0.8 / 30.6 / 51.5 | 0.00 | 1 | 83 |

With 1 GB, nearly every template is on every box before the peak, and the remaining excess is mostly the time to decode it.
With 48 MB, most templates come from a neighbor, and the target of 10 s with the stand-in is missed. Even [a calculation that knows every holder
and link](first-copies.md#the-roofline-with-small-caches), and shares the air ideally, reaches only 10.1 s with the stand-in. With the [802.11s model](../docs/install.md#wi-fi-settings), `peak` has 11.5 s and 4.5 path floods a second.

Control traffic meets its budgets of 125 packets/s at the peak and 250 in any five minutes. The table below shows where it exceeds the latter, as it does with
ten edits in an hour (271, on 8 seeds). The `idle` workload has 6 to 49 packets/s on 4 seeds, against a budget of 5, mostly because boxes are still saving copies.

## Other workloads

The table gives the p99 excess TTFT of the `default` policy on [each workload](../docs/testing.md#workloads). Targets are in parentheses, and misses are in bold.

| Workload | Seeds | Stand-in | Profile | Control packets/s of each | Maximum |
| --- | --- | --- | --- | --- | --- |
| `peak-flat` | 16 | **7.9** (7) | 6.8 | 59; 84 | 212 |
| `published` | 16 | **12.5** (10) | **9.7** (9) | 24; 53 | 191 |
| `large-flash` | 5 | 0.1 (0.5) | 1.7 (3) | 3; 3 | 239 |
| `long-tail` | 5 | **10.9** (9) | **8.2** (8) | 52; 78 | **251** |
| `scale` | 16 | **17.0** (14) | 11.9 (12) | 87; 124 | **281** |
| `house-update` | 16 | **12.5** (12) | 10.9 (12) | 174; 188 | **255** |
| `cold-start` | 16 | **17.4** (16) | 15.7 (16) | 199; 203 | **257** |
| `faults` | 16 | **15.7** (15) | 14.1 | 167; 186 | **376** |
| `faults-default-cache` | 16 | 4.6 (8) | | 182 | **439** |

With 1 GB and the profile, 1,000 boxes have a p99 excess of 1.9 s at 30,000 prompts an hour (`high-load`, 4 seeds), with a maximum of 308 packets/s. No higher load was tried.

Three other workloads were not used for tuning. The table gives their p99 excess with the profile, on 4 seeds.

| Workload | Differs by | `default` | `textbook` |
| --- | --- | --- | --- |
| `long-templates` | Templates of 3,000 to 6,500 tokens, 250 MB | 24.0 | 156.6 |
| `shifting-demand` | 500 templates that change their ranks, 150 MB | 8.5 | 51.7 |
| `favorites` | Three favorites per box, 16 MB | 17.2 | 39.5 |

## Results under faults

These runs use the stand-in engine. The simulated ones are from 0.7.0 at `4a4ab92`, before its last three fixes. None had a wrong answer, lost a confirmed change or leaked private text.

| Run | Result |
| --- | --- |
| `kvmesh-lab fuzz --seeds 120000..130000` | One late catalog, two late signatures, and one loss of private blocks, [which is fixed](bugs/L51-key-lost-in-its-renames.md) |
| `kvmesh-lab fuzz --nodes 600 --seeds 8200..8240` | No violation |
| The 19 saved cases of 600 boxes | Three show [known issues](../README.md#known-issues) |
| `kvmesh-lab soak --nodes 40 --days 25` | On one day, one box's record files were 2 % above their bound |
| 248 power losses of 20 [machines](../docs/testing.md#separate-machines) with 44 boxes, at 4 Mbps with 2 % loss, before the last changes of 0.6.0 | All saved blocks and 171 confirmed changes survived, and all 811 answers were right |

## Figures of 0.6.0 for special cases

The simulated figures of these sections pool seeds 101 to 116 unless stated.

### Stampedes

200 boxes request a new 1,200-token template within 5, 60 or 300 s. Computing it takes 28 s. The table gives TTFT p50 / p99 with the stand-in.

| `burst-5s` | `burst-60s` | `burst-no-lead` | `burst-300s` |
| --- | --- | --- | --- |
| 27.6 / 30.5 | 1.7 / 28.8 | 1.8 / 29.0 | 0.7 / 26.8 |

### A household's own waits

On `household`, voice commands compete with chats and their background tasks on one box. The table gives TTFT p50 / p99 for a box with 1 GB of RAM.

| Engine | Seeds | `voice` | `chat` | `task` | Targets for p99 |
| --- | --- | --- | --- | --- | --- |
| Stand-in | 6 | 0.6 / 1.9 | 0.8 / 2.5 | 36.7 / 129.8 | 3, 5 and 180 |
| Profile | 16 | 1.9 / 4.5 | 1.3 / 4.5 | 56.7 / 166.6 | 5 for `voice` |

`python3 -m bench measure client-waits household --output-directory runs/waits` sends real clients' requests to the real model, limited to a prefill of 43 tokens/s.
In one run on a busy x86-64 VM, which imports and generates faster than a box, [these cases](real-applications.md#waits) began within 0.3 to 1.8 s:
a command after a staged edit, during a long answer and after a restart, and a chat turn behind background requests. A pasted template of 3,600 tokens is computed, which took 85 s.

### Real processes

These figures are from x86-64 VMs. The real model was slowed to the profile's speeds.

| Script | Case | Result |
| --- | --- | --- |
| `python3 -m bench machines new-box` | A new box on its own machine starts a 1,200-token template at 8 Mbps, three times | TTFT 4.6; the target is 5 |
| `python3 -m bench workloads real-model` | 100 real-model boxes start empty, at three times the peak's load, once on 32 otherwise idle vCPUs | No violation. TTFT p50 / p95 is 2.08 / 29.3, against 2.02 / 29.1 in the simulator |
| `kvmesh-lab run` | 600 stand-in boxes replay seed 101 of `published`, once | No violation. p99 excess is 12.1, as in the simulator |
| `tests/test_shaped_links.py` | The stand-in fetches 600 tokens through the kernel's token bucket at 2 and 8 Mbps | TTFT is 6 to 13 % above the limit that link and engine set |

The journal compares [0.6.0 with 0.4.0](planner.md#real-processes-of-060) on 100 processes.
