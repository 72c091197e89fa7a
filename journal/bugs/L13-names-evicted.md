# L13: Confirmed names were evicted at the building's quota

**Found** by a model, by reading the code of 0.6.0.

**Cause.** Authors and receivers had the same limit of 8 MiB. Two namings at once, or across a partition, each passed their author's check and together exceeded it.

**Fix.** Authors refuse at 8 MiB, and receivers store 16 MiB, which holds all that two partitions can accept. An eviction takes over
127 boxes that name beyond the limit without seeing each other, or ignore it.

**Rejected.** Refusing the later record at the receiver. Boxes would keep different names, depending on the order of arrival.

**Test.** `concurrent_namings_at_the_limit_of_the_building_evict_no_name`.

**Cost.** Up to 8 MiB more memory, only after such namings.
