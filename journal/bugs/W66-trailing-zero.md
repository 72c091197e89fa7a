# W66: With `exclusiveMinimum: 0`, an amount of 0.90 became 0.90739

**Found by** a model, with granite-4.0-350m and the schema of pydantic's `gt=0`. 0.6.0 has it too.

**Cause.** llguidance's expression accepts `0.90` only as the start of a longer number, so the model had to add a digit. Negative fractions have the same gap. Under `multipleOf: 0.01`, the opposite holds: `19.9` needs a further digit.

**Fix.** W63's mechanism covers zeros too. A number may end wherever the grammar has some spelling of its value, and the matcher then gets that spelling.

**Test.** `fraction_may_have_or_omit_trailing_zeros` failed before the fix.
