# W14: Untagged JSON became a call unchecked

**Found** by a model, with the case `clients/bare_call_ignores_schema`: 70 degrees for a thermostat whose maximum is 28.

**Cause.** No grammar constrains JSON outside the tags, and the parser checked only the name.

**Fix.** Every call is validated with the `jsonschema` crate, against the client's schema and against the copy that forbids undeclared keys. Untagged JSON that fails stays text, as does an object with further keys, such as an echoed definition. A tagged call that fails is an error. Validation can take exponential time, so it runs in [a limited process](H2-schema-memory.md).

**Test.** `test_bare_json_that_violates_the_schema_is_text` and `test_invalid_output_is_an_error` in `tests/test_output_validation.py`.

**Cost.** One process start per call.
