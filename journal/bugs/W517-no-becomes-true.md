# W517: "No" arrived as `true`

**Found by** an independent test, `calls/no_becomes_true`.

**Cause.** The quote was masked for a boolean, and the next best token was `true`.

**Fix.** The model finishes the string, which is converted or refused. See [the rule](../output-rule.md).

**Cost.** A sentence that starts with neither "Yes" nor "No" fails, also where `true` was right.

**Tests.** `formats_and_calls_have_the_same_conversions`, `scalar_root_is_never_forced`.
