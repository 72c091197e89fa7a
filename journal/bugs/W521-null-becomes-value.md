# W521: `null` arrived as an invented value

**Found by** an independent test, `calls/null_becomes_value`.

**Cause.** `null` was masked except for numbers and free strings.

**Fix.** It is never masked. Its key is omitted if it is optional, and otherwise the validator decides. See [the rule](../output-rule.md).

**Cost.** None measured.

**Tests.** `test_client_gets_only_what_the_model_wrote`.
