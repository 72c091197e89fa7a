# P5: Catalogs take over 30 s in a connected mesh

**Open, cause unknown.** Found by the fuzzer, in the 600-node seeds 3003 and 1098. With the periodic comparison of records, their worst catalogs take 46.5 and 68 s. Seed 1027, which had failed too, passes.

**Test.** `test_known_issue[P5]`.
