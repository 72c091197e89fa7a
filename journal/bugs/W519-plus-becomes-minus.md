# W519: `+5` arrived as `-5`

**Found by** an independent test, `requests/plus_sign_becomes_minus`.

**Cause.** Each byte that starts no JSON value was a choice.

**Fix.** A bare word is read to its end. `+5` is converted, and `~18` fails. See [the rule](../output-rule.md).

**Cost.** None measured.

**Tests.** `test_client_gets_only_what_the_model_wrote`.
