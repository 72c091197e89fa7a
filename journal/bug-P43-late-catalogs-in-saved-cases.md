# P43: Two saved large cases have late catalogs again

**Open, cause unknown.** A model reran the 15 saved large cases after the first fixes of 0.7.0. One catalog took 129 s in `join-path-loses-95-percent-after-a-heal`, and 32.1 s in `one-relay-serves-many-slow-boxes`.
Both passed with 0.6.0. The fixes are kept, because a late catalog costs only a miss. A third case showed a needless eviction, which is fixed.

**Test.** `test_known_issue[P43]`.
