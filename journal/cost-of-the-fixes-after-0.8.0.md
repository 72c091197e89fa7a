# What the fixes after 0.8.0 cost

The fixes changed the quorum's reads, the catch-up and a prompt's tokenization, so the main job was simulated again: 600 boxes, SmolLM2's profile, seeds 201, 202 and 203, once each. The new code is `47c32b47`. No run had a violation.

| Workload | Figure | 0.8.0 | New |
| --- | --- | --- | --- |
| `default-cache` | p99 excess (s) | 0.85 / 0.85 / 0.78 | 0.85 / 0.85 / 0.78 |
| | Control packets/s, busiest five minutes | 217 / 220 / 221 | 216 / 222 / 219 |
| `faults-default-cache` | p99 excess (s) | 1.94 / 2.74 / 1.84 | 2.27 / 2.06 / 2.26 |
| | Control packets/s, busiest five minutes | 429 / 460 / 455 | 421 / 480 / 477 |
| | Control airtime, worst five minutes (%) | 6.6 / 7.3 / 12.1 | 7.1 / 8.3 / 12.0 |

The wait after a power cut [has risen](quorum-evidence.md#the-wait-after-a-power-cut), and the manual still has 0.8.0's figure for it. `large-site-faults` was not run.

## Checks

- `test-rolling-upgrade.sh` passed from 0.8.0 to `47c32b47`, with 1,186 prompts.
- Of 265 reproductions of fixed bugs, run once each on `554d6257`, 262 passed and none showed its bug. `clients/tool_integer_rounded` and `quorum/set_of_three_misses_edit` were invalid, and have [replacements](audit.md).
  `quorum/new_names_displace_confirmed_name` was invalid too, because 397 of the required 410 names arrived. It has passed twice and been invalid twice since L458's fix, which was not traced.
- `kvmesh-lab fuzz --seeds 102972..102973` fails: a block lacks its signatures for 56.6 s, against a limit of 54 s. That is P269's symptom, and was not traced.
