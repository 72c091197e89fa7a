# P269: A block lacks its signatures for three minutes

**Open, and not traced.** `kvmesh-lab fuzz --routing hwmp --seeds 90485..90486` fails `signature_delay`, with 76 s of the allowed 36 s.

Of four boxes, one is dishonest and revoked. The faults end at 411 s, when box 1 can serve block 86f1ec98. It gets a request for that block at 423 s, but box 0 withholds its own copy until a peer asks for it at 596 s.
It costs only cache misses. Seed 91453 and [4 of 40 seeds with 600 boxes](../limits.md#random-faults-at-full-size) have the same symptom.

**Test.** `test_known_issue[P269]`.
