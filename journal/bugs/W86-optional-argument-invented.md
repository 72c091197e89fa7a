# W86: An undeclared argument became an optional one

**Found by** the model that wrote [the grammar](../output-grammar.md), and shown with a scripted model by one that had not.

**Cause.** In a strict or required call, a key outside the schema was masked, and the model chose among all remaining keys. So `"hue": 2` could arrive as `"level": 2`, which neither the model nor the client had asked for.

**Fix.** A refused key of a call is replaced only by a missing required key. Once none is missing, the key is the model's own, and the validator accepts or refuses it. As before, an object that has all its declared keys is closed.

**Formats keep the choice.** Their schema is not in the prompt, so masking is the only way in which the model learns of an optional key. Omitting undeclared members instead would give `{}` for a schema whose keys are all optional and not guessed.
The cost is in the manual: for "Ines Roth from Bonn, a baker" and optional `email` and `phone`, granite-4.0-350m invents both, and with 0.7.0 the first.

**Tests.** `undeclared_argument_never_becomes_an_optional_one`.

**The remainder is fixed.** [No optional key is chosen](../output-rule.md) in a format either. An undeclared member is omitted, and an object with only such members fails. The cost is an optional value whose key the model does not guess.
The test is `undeclared_key_is_omitted_and_never_becomes_an_optional_one`.
