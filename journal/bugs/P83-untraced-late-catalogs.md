# P83: Two late catalogs of the fuzzer

**Found by** the fuzzer. A model read both traces. Neither is a bug of its own.

- The small seed 23117 was [the check's mistake](X21-third-member-before-a-join.md).
- In seed 7024 of 600 boxes, on `f180ac7`, a box started with a blank card just before 260 power-offs, which included the box with the join address. It gained three neighbors from 105 s on,
  and got the summaries of all three within 0.3 s, at 169 s. That is the pattern of [P54](P54-joining-box-without-summaries.md), a box that still downloads the revocations. Its packets were not logged.
