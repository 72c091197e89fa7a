# W23: Six control characters vanished from prompts

**Found by** a model, with the case `clients/control_character_dropped`.

**Cause.** The default vocabulary lacks some bytes, and llama.cpp's byte-pair encoder skips those. That also damaged the characters of some unassigned Unicode planes, such as U+40000.

**Fix.** Such a control character becomes its Unicode symbol, such as ␝ for U+001D. Each other byte without a token of its own must appear in the decoded tokens. Otherwise the request gets a 400 that names the character.

**A failed attempt.** The first fix also refused the control characters. An independent model showed that a text published under 0.6.0 then made every prompt fail after the upgrade.

**Rejected.** Substituting U+FFFD would still give different prompts the same tokens.

**Test.** `real_model_encodes_every_character_or_refuses_the_prompt`.

**Cost.** A cached text with such a character is computed once more.
