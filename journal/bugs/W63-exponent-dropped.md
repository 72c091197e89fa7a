# W63: A bound on a number dropped its exponent

**Found by** a model, with granite-4.0-350m and `minimum: 0`. "Set the volume to 1.5e-3" set 1.5. 0.6.0 has it too.

**Cause.** llguidance's expressions for ranges, constants and integers have no exponent. The `e` was masked, so the model ended the number.

**Fix.** `number_spellings.rs` keeps an exponent from the matcher, and then gives the matcher the value in its plain spelling. Only exponents whose value the grammar allows can be written. An independent model found that a value of 20 digits was rounded for that check, so such a value gets no exponent (`exponent_is_refused_if_a_double_would_round_the_value`).

**Rejected.** Leaving bounds to the validator would turn each value out of range into a 400. Allowing any mantissa would force an exponent on a model that writes 50 for a fraction.

**Still open.** The mantissa must itself start an allowed number. With `maximum: 1`, the 5 of `1.5e-3` is masked, because the grammar cannot know that an exponent will follow.

**Cost.** Up to 48 checks of the grammar after each digit of a constrained number. An integer can arrive as `3e8`, which some clients parse as a float, instead of as a wrong 3.
The validator refuses `5e24` under `multipleOf: 10`, and an integer with an exponent under draft 4, so those get a 400 instead of a wrong number.

**Tests.** `constrained_number_may_have_an_exponent_if_its_value_fits` failed before the fix. `known_issue_mantissa_may_exceed_the_bounds_of_its_number` shows the rest.

## The rest, and the second fix

The fault was much wider than its exponents. With bounds of 16 to 30, a request for 5 arrived as 30. 1500 became 150, and a telephone number lost all but its prefix.
A value outside its schema can only become an error or another value, so the 400 that was rejected above is the only result that is never silent.

**Fix.** [No number, free string or array is masked](../output-grammar.md), and `number_spellings.rs` is deleted.
The grammar had also hidden that the validator takes `1234567890123456789.1` for an integer. Such a number is now refused if the schema has that type.

**Tests.** `value_outside_its_schema_reaches_the_validator_unchanged`, `invalid_syntax_within_a_value_is_an_error` and `refused_delimiter_does_not_prolong_a_value`.
