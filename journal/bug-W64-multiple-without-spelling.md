# W64: A valid multiple had no spelling

**Found by** a model, with granite-4.0-350m, `multipleOf: 0.25` and `enum: [0.25, 0.5, 0.75, 1]`. "Set the volume to 0.5" set 0.25. 0.6.0 has it too.

**Cause.** llguidance spells a multiple with as many decimals as its step, `0.50`, but a constant or a bound without trailing zeros. The intersection lacked the value.

**Fix.** Beside decimal constants, only the validator enforces `multipleOf`. An inclusive bound that is a multiple moves outwards by half a step in the grammar.

**Test.** `multiple_has_a_spelling_as_a_constant_and_as_a_bound` failed before the fix.
