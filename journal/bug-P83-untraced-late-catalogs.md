# P83: Two late catalogs are not traced

**Open.** The fuzzer found both. In the small seed 23117, a new block arrived 38 s late. In seed 7024 of 600 boxes, on `f180ac7`, one arrived 2.9 s late
at a box that had just gained its holder as a neighbor, which may be [P54](bug-P54-joining-box-without-summaries.md). No fix was attempted.

**Test.** `simulator/late_catalog.case.jsonl`, which is seed 23117.
