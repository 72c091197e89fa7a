# S39: `ask --json` printed C1 control characters

**Found by** a model. An answer with U+009B reached a pseudoterminal unchanged.

**Cause.** serde_json escapes only characters below U+0020, and S38's fix covered only plain output.

**Fix.** Every command's `--json` escapes all control characters, which keeps the JSON's value.

**Test.** `test_json_output_escapes_all_control_characters` failed before the fix.
