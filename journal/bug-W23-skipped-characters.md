# W23: Six control characters vanished from prompts

**Found by** a model, with the case `clients/control_character_dropped`.

**Cause.** The default vocabulary lacks some bytes, and llama.cpp's byte-pair encoder skips those. That also damaged the characters of some unassigned Unicode planes, such as U+40000.

**Fix.** Each byte without a token of its own must appear in the decoded tokens. Otherwise the request gets a 400 that names the character.

**Rejected.** Substituting U+FFFD would still give different prompts the same tokens.

**Test.** `real_model_encodes_every_character_or_refuses_the_prompt`.

**Cost.** A client must remove these characters itself.
