# W524: A boolean bound disabled `const`

**Found by** an independent test, `requests/boolean_bound_disables_rules`.

**Cause.** A schema that its draft could not compile was compiled as draft 4, which ignores later keywords.

**Fix.** Boolean bounds are rewritten, and the fallback is removed. Draft 4 is read as draft 6, and `uuid` and `duration` apply in all drafts. See [the rule](../output-rule.md).

**Cost.** A reference to draft 4's `id` no longer resolves.

**Tests.** `boolean_bound_disables_no_other_rule`.
