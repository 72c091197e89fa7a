# W18: Output violated keywords that the grammar lacks

**Found** by a model, with the cases `box/unevaluated_properties_ignored` and `box/repeated_json_key`.

**Cause.** The compiler skips unknown keywords, a grammar cannot make keys distinct, and nothing checked the result.

**Fix.** Each finished JSON answer is validated, formats included, which also catches 2023-02-29. A failure is a 400, because clients retry a 500, and greedy decoding would repeat the output. Without combined schemas, `unevaluatedProperties` and `unevaluatedItems` also become part of the grammar.

**Test.** `test_invalid_output_is_an_error` and `prepared_grammar_accepts_exactly_the_declared_values`.

**Cost.** An answer that violates a keyword such as `uniqueItems` is an error instead of a result.

**An independent model's test of the fix** found these faults. `crates/kvmesh-schema/tests/dialects.rs` and `test_invalid_output_is_an_error` cover them.

| Fault | Correction |
| --- | --- |
| The validator refused or misread patterns such as `[\w-.]` and `[[:alpha:]]`, and exceeded its memory on `\p{L}{1,255}` | It uses the grammar's reading and lazy engine |
| Overlapping `oneOf` branches failed, although the manual of 0.6.0 treats `oneOf` as `anyOf` | The validator does so too |
| A repeated key passed, unless `minProperties` failed | It is a violation |
| zod's `{"not": {}}` allowed any value in the grammar | It allows none |
