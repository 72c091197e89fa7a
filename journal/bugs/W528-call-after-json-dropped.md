# W528: A second call in one tag was dropped

**Found by** an independent test, `calls/call_after_json_dropped`.

**Cause.** After a call's JSON, every byte but the closing tag was masked.

**Fix.** `{` starts the next call, and a comma, quote or `[` fails. See [the rule](../output-rule.md).

**Cost.** None measured.

**Tests.** `test_client_gets_only_what_the_model_wrote`.
