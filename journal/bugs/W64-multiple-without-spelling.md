# W64: A valid multiple had no spelling

**Found by** a model, with granite-4.0-350m, `multipleOf: 0.25` and `enum: [0.25, 0.5, 0.75, 1]`. "Set the volume to 0.5" set 0.25. 0.6.0 has it too.

**Cause.** llguidance spells a multiple with as many decimals as its step, `0.50`, but a constant or a bound without trailing zeros. The intersection lacked the value.

**Fix.** The grammar gets one step for each shorter fraction, so 0.25 becomes 0.25 or 0.5. Every multiple then has its shortest spelling, which ranges and constants have too.

**Failed attempt.** The first fix dropped `multipleOf` beside decimal constants, and widened bounds. An independent model showed that it missed `$ref` and `allOf`, and that one enum removed the step from every use of a shared definition.

**Tests.** `multiple_has_a_spelling_as_a_constant_and_as_a_bound` failed before the first fix, and `every_multiple_has_its_shortest_spelling` before the second.

A second independent model found that the compiler refuses some derived steps, such as 0.23, because it scales them in floating point. They are omitted (`step_compiles_even_if_ten_times_its_size_does_not`).
Their multiples keep only the padded spelling, as do those of a step with more than nine digits, so a bound or constant can still hide one. The README lists that with W63.
