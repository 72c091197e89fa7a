# P85: A property of `then` was forbidden and required at once

**Found by** a model. With `if` and `then`, no output on that branch could pass both the grammar and the validator.

**Cause.** An object was closed with the names of its `$ref`, `allOf`, `anyOf` and `oneOf`, but not with those of its conditions and dependencies.

**Fix.** It also allows those names, in nested objects too.

**Limit.** The grammar allows the property, but does not force it, as the manual says of `if`. granite-4.0-350m omits it in the finder's script even from an open object, and so still gets the 400 there.

**Test.** `object_allows_the_properties_of_its_conditional_subschemas` failed before the fix.

An independent model found that the first fix let `additionalProperties` within `then` open a nested object. Conditions now add only names (`condition_does_not_open_a_nested_object`).
