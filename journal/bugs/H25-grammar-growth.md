# H25: A grammar grew to 551 MB during its answer, which then failed

**Found** by a model, with a long string under the pattern `^[\p{L}\p{N}\p{P} ]{12000,16000}$`.

**Cause.** llguidance keeps every lexer state that a mask visits, and a counted repetition has new ones at each character.

**Fix.** [The grammar's process](H2-schema-memory.md) ends at its memory limit. A new one replays the answer, which creates only the states on its path. Our first version allowed two restarts per answer, which was too few. Any number is allowed while the answer advances by 16 tokens between them.

**Test.** `real_model_grammar_survives_the_growth_of_its_caches`.

**Cost.** Each restart indexes the vocabulary and compiles the grammar again.
