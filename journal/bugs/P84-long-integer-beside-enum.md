# P84: A valid call with a long integer got a 400 about `multipleOf`

**Found by** a model, with a 22-digit parcel number beside an enum of decimals.

**Cause.** The validator cannot divide an integer beyond 64 bits, and refused one if the schema had `multipleOf` anywhere. W47's fix adds that keyword to such enums.

**Fix.** It refuses only if it has applied `multipleOf` to such a number.

**Test.** `long_integer_is_valid_beside_the_multiple_of_another_value` failed before the fix.
