# W55: A union of constants turned 21.0 into 21.5

**Found by** a model, with granite-4.0-350m and `{"type": "number", "oneOf": [{"const": 21}, {"const": 21.5}]}`.

**Cause.** W47's fix looked for decimals only in the constant's own subschema.

**Fix.** It looks in all subschemas that describe the same value, and in lists of types. A constant with the type `integer` keeps its one spelling.

**Test.** `whole_number_may_have_a_decimal_point_if_another_subschema_allows_decimals` failed before the fix.
