# One cost model for fetching

Simulator, seeds 1 to 8 pooled, with the placement of 0.4.0. Figures are excess TTFT in seconds. "Profile" is the stand-in with the
codec study's numbers: 2,850 bytes per token, 40 tokens/s in steps of 32, and 0.94 ms per imported token. A p99 moves by about 0.3 with
any change of timing, so I also compared the root mean square (RMS), which moves by about 0.05. Commit `6ca6031` has the switches.

## Problem

A contended or distant transfer ended once computing alone kept the wait under 11 s. That was the old target, and it became the
tail: with the profile, the p99 was 11.3 and the p99.5 was 11.9. Three more constants were tied to the stand-in's speed. With one of
them, an engine of 200 tokens/s and 23,040 bytes per token excluded a healthy neighbor at 8 Mbps.

## The model

A wait costs its square ([later its fifth power](first-copies.md#one-cost-of-a-wait)). Let `c` be the prefill rate, `r` the idle rate of this transfer's path, `t` the median neighbor's rate, and `N`
the median length of the advertised templates, or the length of this prompt's template if there are none. (The tables were measured with the
mean, which one member could inflate.)

- One fetched token saves this prompt `1 / c`, and takes the airtime of `t / r` tokens of a typical fetch.
- That fetch has the share `s` of the channel, at most a half. It waits `N / (c + s t)`, and each lost token adds `1 / (c + s t)`.
- It exists with the probability `p`. For a neighbor, `p` and `s` follow from the delivered rate. A distant path's idle rate is unknown, so
  `p` is 0.4, the [share of contended transfers](tail-roofline.md#the-roofline) at the peak. That is the one fitted number.

So the transfer continues while the wait without it would exceed `p (t / r) N c / (c + s t)²`. The first sketch lacked the factor
`c / (c + s t)`, for the competitor's engine making up most of a loss. By calculation it would have ended distant transfers at 30 s.

| Constant of 0.4.0 | Now |
| --- | --- |
| Yield below 11 s; a slow neighbor only above 5 s | The formula |
| Exclude a neighbor below 25 % of the prefill rate, and any holder below 10 % | These protect catalogs from a saturated channel, which has nothing to do with the engine. They are now the byte rates that they had with the stand-in, 44 and 18 KB/s, and remain empirical |
| Repeat a lookup every 4 s while 8 s remain | After the compute time of half a block, while a block remains |

## Each change

`peak-building` with the profile. Each row adds to the one above.

| Change | Mean | RMS | p95 | p99 | p99.5 | Airtime (s/s) |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1.93 | 3.19 | 7.4 | 11.3 | 11.9 | 1.34 |
| [Link estimates](link-estimates.md), and all constants but the 11 s replaced | 1.91 | 3.13 | 7.3 | 11.0 | 11.5 | 1.34 |
| Deferred slices | 1.87 | 3.08 | 7.3 | 10.8 | 11.4 | 1.37 |
| Fetching through the engine's last step | 1.86 | 3.08 | 7.3 | 11.1 | 11.5 | 1.41 |
| **The formula instead of 11 s** | 1.80 | 2.92 | 6.9 | 9.7 | 10.9 | 1.49 |

- **Deferred slices.** The engine imports in ascending order, so everything was imported after the fronts met, with the link idle.
  A request now starts before the end, and the rest arrives during that import. On an idle link, an import cost of 2.0 s adds 0.7 s
  to a fetch of 2,400 tokens. I expected that second in the p99 too, and it is not there. My guess is that the tail has slow paths,
  which deliver little during an import.
- **The last step.** A transfer ended where the engine's current step ends, up to 0.8 s before that step did. It now continues, and
  interrupts the step if it covers it first. The gain is within the noise, also on `peak-flat` (mean 1.23 without, 1.20 with). The
  stand-in stops only every 8 tokens, and llama.cpp at once.
- A holder's flash reads already overlap with sending, because its send buffer lasts longer than a read.

## Other weights

RMS / p99 on `peak`. No variant is clearly better, so the derived formula stayed.

| Rule | Profile | Stand-in | `flat` | `no-replication` |
| --- | --- | --- | --- | --- |
| Before | 3.19 / 11.3 | 3.86 / 11.7 | 2.39 / 8.1 | 6.07 / 21.6 |
| **The formula** | 2.92 / 9.7 | 3.59 / 12.2 | 2.39 / 7.8 | 5.92 / 22.0 |
| A wait costs its fourth power | 2.96 / 9.6 | 3.70 / 11.9 | 2.46 / 8.0 | 5.97 / 21.8 |
| Twice the threshold for a contended neighbor | 2.94 / 9.8 | 3.63 / 12.1 | 2.40 / 8.0 | 5.94 / 21.8 |
| `p` = 0.2 | 2.89 / 9.6 | | | 5.92 / 21.8 |
| `p` = 0.7 | 2.95 / 9.9 | | | |

The stand-in's p99 is 0.5 worse than before, while its p95 fell from 9.8 to 8.0: a threshold just under the p99 sacrifices every
shorter wait to that one percentile. `faults-building` went from 5.24 / 19.4 to 5.08 / 18.8. No run had a violation.

## With the planner

The same comparison on two early builds of the planner of idle copies, as RMS / p99. The later one ran seeds 1 to 6.

| Rule | Profile | Stand-in |
| --- | --- | --- |
| First build: 11 s | 2.83 / 10.2 | 3.71 / 11.9 |
| **The formula** | 2.72 / 9.1 | 3.63 / 12.1 |
| The fourth power | 2.72 / 8.8 | 3.64 / 11.5 |
| Never yield | 2.71 / 9.0 | |
| Later build: **the formula** | 2.86 / 9.2 | 3.79 / 11.4 |
| The fifth power, ignoring a share above 0.8 | 2.88 / 9.1 | 3.87 / 12.1 |

The fourth power looked like a gain, and the fifth did not confirm it. A high power would also end transfers on an idle mesh whenever
a link estimate is a little too high. At this load, yielding itself gains nothing: what mattered was to stop yielding at 11 s.
Never yielding was not run in a stampede.

## Stampedes and catalogs

Mean TTFT, by the burst's length.

| | 5 s | 60 s | 300 s | No lead |
| --- | --- | --- | --- | --- |
| Before | 27.6 | 8.7 | 2.5 | 8.7 |
| After | 27.6 | 8.6 | 2.5 | 9.1 |
| After, without link estimates | 27.6 | 8.6 | 2.5 | 8.8 |
| With the planner | 27.6 | 8.6 | 2.5 | 8.8 |
| With the planner, without link estimates | 27.6 | 8.6 | 2.5 | 8.7 |

The 9.1 comes from about three seeds of eight, each up to 1.4 s worse, and I did not find its cause. Those prompts fetch 3 tokens on average. Two guesses
were wrong: ignoring the rates of a fetch that met a refusal or a failure, and keeping the estimates out of the order of the links for records, each left it at 9.1.

600 small fuzz seeds passed, and 10 of the 11 large saved cases. `surveys-grow-while-a-closure-is-downloaded` had a catalog after 31.8 s.
Over 16 link seeds, its worst delay averaged 24.2 s before (19.6 to 31.9, one above 30) and 25.6 s after (20.9 to 35.0, three above 30).
The difference is about one standard error, and the two builds differ in other commits too.
