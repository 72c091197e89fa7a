# Where unaudited state lives

## Problem

Fetched state of a marked template may be wrong, and so may everything computed on top of it,
private blocks included. A mismatch must discard all of it, also after a restart.

## Options

1. Save it with a list of the fetched blocks that it depends on. The store then needs a second
   class of blocks, a dependency graph that survives crashes, and a rule against serving them. A box
   that signed a block computed on poisoned state would also be blamed for it.
2. Keep it in memory until the audit, and save only what this box computed itself.

We chose 2. Flash then has one invariant, a holder is always the producer, and a restart forgets
unaudited state by itself. The cost is that a fetched template is saved and reported 20 to 50 s
later, and not at all if the box stays busy. journal/fetch-path.md has the measured cost.

Evidence is not acted on by other boxes. Checking it costs a recomputation of the template, and
acting without checking would let one member cut off any other.

A trending template uses the same memory tier, which is why 600 speculative copies cause no deltas.
