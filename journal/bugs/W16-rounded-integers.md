# W16: Large integers were rounded

**Found** by a model, with the cases `clients/enum_integer_rounded` and `clients/tool_integer_rounded`.

**Cause.** llguidance stores constants as `f64`, and `serde_json::Value` does so beyond 64 bits.

**Fix.** A constant that the compiler would round is refused. A generated call keeps its text if it has such a number, and in a request's history the number becomes a string. The validator is exact up to 64 bits. Beyond that it must accept the floats on both sides, and `multipleOf` fails a long integer. We did not enable serde_json's `arbitrary_precision`: it would apply to the whole workspace, whose traces and workloads have floats in tagged and flattened types.

**Test.** `constants_that_the_compiler_would_round_are_refused`, `test_call_keeps_all_digits` and `all_digits_of_an_earlier_call_reach_the_model`.

**Cost.** An `enum` of 64-bit IDs needs strings. A bound beyond 64 bits in the schema itself is still read as a double.

**An independent model's test of the fix** found that 0.999999999999999995 failed a maximum of 1: we checked both neighbors of the nearest float, instead of the two floats around the number. See `long_number_beside_its_bound_is_compared_exactly`.
