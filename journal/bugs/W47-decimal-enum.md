# W47: An enum of decimals selected another value

**Found by** a model, with granite-4.0-350m. With `enum: [20.0, 20.5, 21.0, 21.5]`, "Set 21 degrees" set 21.5. 0.6.0 has it too.

**Cause.** The prompt shows `21.0`, but the grammar allowed only `21`. After the model's `21.`, only a 5 remained.

**Fix.** In an `enum` or `const` with a decimal or the type `number`, each whole number may be written with or without `.0`. Changing the prompt's spelling would not help, because a model also writes `21.0` for `[21, 21.5]`.

**Test.** `whole_number_among_decimals_may_have_a_decimal_point`.

An independent model found that the first fix missed a union of constants with the type `number`. A number inside a constant array or object still has one spelling.
