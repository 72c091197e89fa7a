# W522: In a union, "lock" arrived as "unlock"

**Found by** an independent test, `calls/union_replaces_action`.

**Cause.** An earlier member discarded the branch of the model's constant, which was then masked. Similarly, `"bedroom 2"` became `"bedroom"` beside `bedroom_2`.

**Fix.** The keys and constants of all branches stay allowed, and match a space for an underscore. See [the rule](../output-rule.md).

**Cost.** A record that mixes two branches fails.

**Tests.** `earlier_members_never_select_the_branch_of_a_union`, `formats_and_calls_have_the_same_conversions`.
