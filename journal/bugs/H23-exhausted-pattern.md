# H23: A valid schema failed during its answer

**Found** by a model, with a closed object whose `patternProperties` matched only a declared key.

**Cause.** The grammar allowed a comma before a further key, although none existed.

**Fix.** Such a pattern is merged into the properties that it matches.

**Test.** `grammar_has_no_path_to_an_impossible_key_or_date`.
