# W49: An accented letter in a call became a control character

**Found by** a model, with granite-4.0-350m. The model's `"M\u00e1laga"` became `"M\u0000aga"`. 0.6.0 has it too.

**Cause.** By default, llguidance allows `\u` only for control characters.

**Fix.** Its option for general escapes is on. That does not cover a string with a pattern, so validation fails the output of a schema with a pattern if it escapes a control character in this way, unless the schema names one.

**Tests.** `string_may_escape_any_character` and `escape_that_a_pattern_turned_into_a_control_character_is_a_violation`.

**Cost.** Under a pattern, a model that escapes a letter gets an error instead of a call.
