# P67: A dual-stack box that started before the office listed its IPv6 address

**Found by** a model that tested the fix of P62 on real processes: 3 to 6 of 6 such boxes were unreachable for IPv4 boxes.

**Cause.** A waiting box cycles through its join addresses, and joined over whichever was next when the office started.

**Fix.** After the first response over IPv6, it tries the IPv4 addresses once more.

**Test.** `box_joins_over_ipv4_if_its_join_address_first_responds_over_ipv6`, which fails without the fix. The case on real processes was not repeated.

**Cost.** A host without IPv4 joins one round of addresses later.

**A gap in that fix,** found by a model on real processes: the skipped response had stored the IPv6 address for its sender. If the box then joined through another, it reached the first over IPv6, which made that one list IPv6.
The address is discarded now, also when the periodic check of a join address finds a member that lists IPv4. `box_that_joins_over_ipv4_does_not_reach_the_second_join_box_over_ipv6` fails without the first part; the second has no test.
The case on real processes, which had failed in 3 of 8 runs, passed in 8 of 8.
