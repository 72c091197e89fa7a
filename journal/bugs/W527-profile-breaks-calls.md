# W527: A profile turned calls into markup

**Found by** an independent test, `usage/profile_breaks_calls`.

**Cause.** In the profile's order, the default model often repeats the tag until it loses the call.

**Fix.** After its second tag, the JSON is forced. See [the rule](../output-rule.md).

**Cost.** A few more unwanted calls. The order still changes which tool the model selects, which costs one measured client right calls and gains another some.

**Tests.** `only_a_named_tool_sets_the_name_and_only_a_repeated_tag_forces_the_json`.
