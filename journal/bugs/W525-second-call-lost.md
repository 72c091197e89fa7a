# W525: The second of two calls stayed text

**Found by** an independent test, `calls/second_call_lost`.

**Cause.** The grammar followed the call after a repeated tag, and the response parsed from the first tag.

**Fix.** Both use `CallScanner`. See [the rule](../output-rule.md).

**Cost.** None measured.

**Tests.** `repeated_and_stray_tags_are_omitted`, `test_client_gets_only_what_the_model_wrote`.
