# W49: An accented letter in a call became a control character

**Found by** a model, with granite-4.0-350m. The model's `"M\u00e1laga"` became `"M\u0000aga"`. 0.6.0 has it too.

**Cause.** By default, llguidance allows `\u` only for control characters.

**First attempt.** llguidance has an option for general escapes, which covers only free strings. For patterns, validation refused escaped control characters if the schema's text had `"pattern`.
An independent model broke that three ways: `Caf\u00e9` in an enum became `Cafeteria`, `[^\x00-\x1f]` disabled the check, and a property named `pattern` caused a false error.

**Fix.** The matcher gets the decoded character wherever it refuses the escape. An incomplete escape is allowed if the grammar allows a character that it can become. This covers constants, keys and patterns, and the check is removed.

**Tests.** `string_may_escape_any_character` and `constants_keys_and_patterns_allow_the_escapes_of_their_characters`. All four cases pass with granite-4.0-350m.

**Cost.** Each mask also scans the vocabulary for backslashes. That was not timed.

A further independent model found that a prefix with an impossible incomplete escape got a 500 instead of a 400 (`prefix_may_end_only_in_an_escape_that_can_be_completed`).
