# W29: One valid pattern or reference removed its tool's constraints

**Found** by a model, with the pattern `^[^[\]]+$` and the reference `#/$defs/Room%20name`. A call then exceeded its maximum.

**Cause.** ECMA-262 patterns went to Rust's parser, references were not percent-decoded, and any error replaced the whole schema.

**Fix.** References are decoded. A pattern that the compiler refuses loses its lookaround and is translated, or else omitted from the grammar alone. A tool that still gets no grammar, as with overlapping `patternProperties`, has its calls validated.

**Test.** `valid_patterns_and_references_keep_the_grammar`.

**An independent model's test of the fix** found that the validator translated a translated pattern again, and that zod's unencoded `#/$defs/Räume` still removed all constraints. Both libraries get one translation, and references are encoded. See `patterns_have_one_meaning`.
