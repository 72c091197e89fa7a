# The baseline and how the lab measures it

The baseline is commit **3e9117bc73d5cc4f36b7cd2898ef92570da6bf1e** (tag `baseline`) with
`--policy textbook`. Its figures are in [the runs before 0.5.0](runs-before-0.5.md#the-baseline). The commit already contains the later
mechanisms, behind switches that `textbook` turns off, so both share transport and engine.

## Problem: hours of history before a real-time run

`peak` has 3.2 hours of history, and set-up must take under 10 minutes.

| Option | Result |
| --- | --- |
| Replay it on the processes without compute delay | Not built. Timers, budgets and idle compute would see minutes instead of hours, a state that no real mesh reaches |
| Simulate with compact blocks, then expand them | Not built. Every header and digest list would need a new signature: a second way to make blocks |
| Simulate with full-size blocks, then copy the disks | Chosen. About 2 minutes and 1.4 GB of memory for 600 nodes, because the simulator keeps equal slices once |

The price is that every `run` begins with a restart of all nodes. The lab waits until that traffic has
subsided (about 30 s with 600 nodes, 60 s with 1,000) before the 60 s of settling.

One replay loop drives both clusters, so a difference between them is not a difference in the load.
Percentiles agreed within 8.3 %. Control traffic agreed within 10 %, except its bytes on `scale`
(10.1 KB/s with processes, 6.5 simulated), which we did not explain.

## What failed

- **The first candidate, aadebdc.** Its 600-node simulations had no violation, but 1,000 nodes still
  sent about 3,000 control packets/s after 1,500 virtual seconds, and the history had not begun. We stopped the
  runs after 11 minutes and restarted them on a commit that keeps distant links out of a mass join.
- **The first comparison of the two modes.** On `smoke`, the simulator moved 159 KB/s and the processes
  77. Path estimates were then far too low, so holders were near the rate below which `textbook` does
  not fetch. With the corrected discovery, both move 431 KB/s.
- **A check that checked almost nothing.** The lab recorded the start of the processes once they were
  ready, after their first trace events. The checker discards a node's summaries at its start, so it
  saw no neighbors and passed `smoke` and `peak` without testing their catalogs. It surfaced as false
  violations where neighbor sets changed later: 3,754 on `faults` and 724 on `scale`. 385b3b3 records
  the start first, as the end of a power cut.

  There was no time to repeat all runs. We kept their trace files and block listings, and gave them
  to the corrected checker through a throwaway program: 0 `catalog_delay` in all five. That check
  omits the blocks from the history that were evicted or wiped before the listing. As a control, the
  `faults` traces without their fault records gave 435 violations. We did repeat `smoke` and `faults`
  with the corrected lab: no violation, and 5.2 / 32.2 / 55.5 s on `faults`.
- **`central` with whole blocks** had a p50 of 5.07 s, a handicap that its design does not have. The
  table uses partial blocks.

## Wrong guesses

- A stampede was expected to choke the first holder. It received at most 5 requests per burst. The
  real failure is the opposite one: hardly anyone can find the state in time.
- `flood` was expected to be slow. It has the best tail of the five, 23.6 s against 39.0 s, which shows
  how much distant holders are worth. It fails on packets and on the contact limit.

Zero violations holds for seed 1. On a later commit, seed 14 of `faults-building` had one summary that
arrived 12 s late after the heal.
