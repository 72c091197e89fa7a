# W350: A blank box became current through a blank join address

**Found** by the audit on real processes (seed 31), and repeated by `log/blank_join_addresses_omit_template`. After a power cut, boxes with blank cards became current with an empty log. They gave a confirmed template a 404, and answered without the one on `model.name`.

**Cause.** Without a set, a merge with a join address or with any three boxes counted as a quorum read. Blank boxes look like a new building.

**Fix.** A read without a set only ends waits; see [the rule](../quorum-evidence.md). A first fix, `4d253ca6`, made such a read wait for a first entry for 58 s. It failed five simulated tests, left the only join address and longer outages open, and was reverted.

**Cost.** A new building is not current before its first change.

**Tests.** `blank_box_with_blank_join_addresses_is_current_only_with_the_confirmed_template` and `blank_box_at_the_only_join_address_is_current_only_with_the_confirmed_template`, which were expected failures.
