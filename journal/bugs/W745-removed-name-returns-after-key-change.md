# W745: A key replacement revived the names that a revocation had removed

**Found** by an independent test (`commands/removed_name_returns_after_key_change`).

**Cause.** The revoked box never got its empty list of kept names, and the others published no hash of it.

**Fix.** They publish that list as a checkpoint that ends every name, which authors of 0.8.0 also obey. [The decision](../names-across-key-replacement.md) has the costs and limits.

**Test.** `name_that_a_revocation_has_removed_does_not_return` fails without the fix.
