# P1111: A box whose neighbors were off got confirmed changes over 75 s late

**Found by** an independent test of [the backpressure](../backpressure.md) on real sockets, `network/dead_neighbors_delay_edits`. 0.8.0 took about 3 s. One command also failed, although its quorum was running.

The cause, the fix and its test are those of [P1110](P1110-false-stalls.md).
