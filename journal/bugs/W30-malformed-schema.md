# W30: A malformed schema was silently replaced

**Found** by a model, by sending a strict tool's `parameters` as a string. The call had no arguments.

**Cause.** Every non-object counted as "no parameters", and a `json_schema` without `schema` as any object.

**Fix.** Only null, `{}` and `[]` mean no parameters, and anything else is an invalid schema. A `json_schema` that has other keys instead of `schema` gets a 400.

**Test.** `malformed_schemas_and_prefixes_get_a_400_even_if_streamed`.
