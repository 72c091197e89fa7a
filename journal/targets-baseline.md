# The baseline for the targets of size, faults and edits

The lab now [selects templates as clients do](bugs/X23-no-template-selected.md), and [scores at the engine's rate](bugs/X24-scorer-ignores-the-profile.md), so earlier figures are not comparable.
All runs are simulations with `bench/profiles/smollm2-135m.json` and seeds from 101. Percentiles pool the seeds. Times are in seconds.

- **Domain** is the control airtime of the busiest collision domain, in percent: in the measured period, and in the worst five minutes. It omits the radios' own path discovery.
- **Maximum** is the control packets/s of the busiest five minutes.

## 0.7.0

This is the product of 0.7.0 with the lab of e60d3db6. `large-site` ran with [parallel, separate zones](large-simulations.md). No run of this table had a violation.

| Workload | p99 excess | Of each seed | TTFT p50 / p95 / p99 | Domain | Worst five minutes | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| `default-cache` | 5.3 | 5.1, 5.1, 5.7 | 1.0 / 4.3 / 6.8 | 1.5 to 2.3 | 8.3 to 12.2 | 269 |
| `large-mesh` | 10.4 | 11.0, 9.4, 10.4 | 1.0 / 7.5 / 11.1 | 0.6 to 1.1 | 16.8 to 22.3 | 523 |
| `large-site` | 4.7 | 4.7 | 1.0 / 2.8 / 5.7 | 3.3 | 10.6 | 2,183 in ten zones |
| `faults-default-cache` | 8.6 | 8.6, 9.3, 8.0 | 1.0 / 5.5 / 18.0 | 3.0 to 3.7 | 7.9 to 11.9 | 452 |
| `day-of-edits` | 8.4 | 8.4 | 0.9 / 4.7 / 10.9 | 0.6 | 10.4 | 252 |
| `peak` | 9.3 | 8.9, 10.1, 9.3 | 1.0 / 7.6 / 11.8 | 1.3 to 2.1 | 8.8 to 10.5 | 241 |
| `power-cut` | 55.5 | 57.0, 54.7, 54.4 | 1.2 / 21.2 / 55.9 | 4.9 to 5.7 | 8.8 to 10.6 | 676 |

In the two minutes after the power returns, TTFT p50 / p90 is 2.5 / 44.5, and 9.6 / 55.1 for the prompts that select a template.
In the ten minutes after an edit, prompts with the edited text have a TTFT p50 / p99 of 0.8 / 30.5.
On two seeds of `default-cache`, all of the slowest 1 % fetched their template.

The table gives control airtime by message type in the measured period, in ms/s over all hops.

| Workload | Texts | Records | Summaries | Rendezvous | Neighbors | Other |
| --- | --- | --- | --- | --- | --- | --- |
| `default-cache` | 76 | 50 | 32 | 9 | 1 | 3 |
| `large-mesh` | 6 | 74 | 19 | 18 | 2 | 1 |
| `faults-default-cache` | 37 | 158 | 73 | 11 | 44 | 11 |
| `power-cut` | 16 | 205 | 184 | 10 | 81 | 35 |

`large-mesh` has little control traffic at its peak only because its packet budget has stopped the copies.

granite-4.0-350m has no profile yet, so its row is missing.

## With the log

These are single runs of seed 101 on b06717c9, before the log's later fixes.

| Case | 0.7.0 | With the log |
| --- | --- | --- |
| `faults-default-cache`: p99 excess | 8.6 | 7.0 |
| The same: domain; worst five minutes | 3.0; 11.3 | 3.2; 7.8 |
| The same: violations | None | None |
| `power-cut` with `--routing hwmp`: TTFT p50 / p90 in the two minutes after the power returns | 23.2 / no answer | 2.5 / 43.8 |
| The same: path floods/s; control packets/s | 56; 1,792 | 52; 1,693 |
| The same: violations | 49 `unanswered`, 2 `slow_fallback`, 4,337 `catalog_delay` | 5,991 `catalog_delay` |

**With 802.11s, the mesh does not recover from this power cut within the run's eight minutes.** With the log, every prompt gets a right answer, but all 339 that select a template after the cut state that it is not current.
Their median TTFT is 40 s in the first minute, and 1.8 s from then on. Path floods probably fill the channel, and the retries keep them going; that was not traced, and it has no test.

On 9e5adca4, seed 101 of `default-cache` has a p99 excess of 4.7 (0.7.0: 5.1), a domain share of 1.6, and 8.3 in the worst five minutes, without a violation.
With free routing, `power-cut` (seeds 101, 102, 103) has a TTFT p50 / p90 of 1.3 / 4.6 in the two minutes after the power returns, and 0.7 / 2.0 for the prompts that select a template. No run had a violation.
The other workloads were not run with the log.
