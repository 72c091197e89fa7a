# W520: `"5"` arrived as `"all"`

**Found by** an independent test, `requests/quoted_number_becomes_constant`.

**Cause.** Beside a constant, a quote started a choice among the constants.

**Fix.** No string is masked where a number or a boolean is allowed. See [the rule](../output-rule.md).

**Cost.** A synonym of that constant fails.

**Tests.** `formats_and_calls_have_the_same_conversions`.
