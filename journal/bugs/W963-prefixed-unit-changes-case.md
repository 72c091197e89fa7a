# W963: "Mohm" became "mohm"

**Found by** an independent test of W930's fix, `reports/prefixed_unit_changes_case`.

**Cause.** A capitalized word with a vowel counted as an ordinary word.

**Fix.** "m" before "bar", "bit", "mol", "ohm" or "rad" is a prefix. That is a list, so another such unit would be missed.

**Test.** `case_of_a_symbol_is_never_converted`.
