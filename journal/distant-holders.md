# Rendezvous hints, not a larger catalog

## Problem

With 24 neighbors among 600 boxes and no replication, no neighbor holds about 45 % of the blocks that
are worth fetching. The target is to find 90 % within 3 contacts.

## Options

1. **Rendezvous hints.** Ask the template's rendezvous box for holders. That takes one of 3 contacts.
2. **A larger catalog.** Keep the summaries of 100 neighbors. A lookup stays local.

## Results

[The record of earlier runs](runs-before-0.5.md#recall) has the table, definitions and commands: simulator, `peak`, one
seed, `no-replication`. The runs with 24 neighbors used commit f6a544e, and those with 100 used
ae88070 plus the `--neighbor-count` option.

- Hints find 98 to 99.5 % of the eligible blocks, and 99 % of those that no neighbor holds. The larger
  catalog finds 82 to 83 % and misses the target: it finds every block that a neighbor holds, but
  18 % are held only elsewhere.
- Hints also give the lower p99 excess TTFT: 19.6 s against 26.3 s in `building`, and 9.8 s against
  24.1 s in `flat`.
- The catalog's control traffic grows with its size: 4.2 times the neighbors cost 4.1 times the packets.
  Hints need a quarter fewer packets than the larger catalog, but 2.5 times the bytes. Their figure
  includes the template advertisements that rendezvous boxes publish.
- Distant fetches cost airtime. The table gives seconds of airtime per second, for the whole mesh.

| | 24 neighbors | 100 neighbors | Hints |
| --- | --- | --- | --- |
| Airtime, `building` | 0.96 | 1.81 | 2.69 |
| Airtime, `flat` | 0.77 | 1.09 | 1.52 |
| Tokens computed for prompts, `building` | 193,000 | 159,000 | 155,000 |
| Tokens computed for prompts, `flat` | 174,000 | 120,000 | 94,000 |

Flash writes were not measured.

## Decision

Keep 24 neighbors and rendezvous hints. Recall is almost equal in both topologies, yet `building` has
twice the p99 excess TTFT, so what remains there is not a lookup problem.
