# W17: A nested `allOf` became unsatisfiable

**Found** by a model, with the case `clients/nested_all_of_closed`.

**Cause.** Objects are closed by default. Only the direct operands of an intersection were exempt, so their nested objects forbade each other's properties.

**Fix.** A nested object also allows the names that the other operands declare for the same property or item, at any depth. If it is a shared definition, its other uses allow those names too, as the client's own schema does.

**Test.** `prepared_grammar_accepts_exactly_the_declared_values`.
