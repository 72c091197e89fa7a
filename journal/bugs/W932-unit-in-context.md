# W932: "72°F" became 72 beside the constant "celsius"

**Found by** an independent test.

**Cause.** Only the number's own key, title and description were read, and `priceCents` was one word.

**Fix.** Camel case is split. Parents and siblings can forbid the removal of a unit, but never permit it: see [the rule](../output-rule.md#units).

**Cost and limits.** `"$12"` for a bare `price` gets a 400 under a parent with any other description, or beside an `enum` of currencies. A tool's own description and a sibling's free string are not read.

**Tests.** `quantity_keeps_a_unit_that_a_sibling_or_a_parent_contradicts`, `scale_in_a_camel_case_key_or_a_parent_keeps_the_unit`.
