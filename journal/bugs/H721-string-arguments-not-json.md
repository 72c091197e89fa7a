# H721: Arguments that were no JSON passed validation

**Found by** an independent test, `requests/string_arguments_invalid_json`.

**Cause.** In arguments written as a string, a long number with a leading zero was quoted before any parser had seen it. Ollama's route then panicked.

**Fix.** The original text is parsed first. See [the rule](../output-rule.md).

**Cost.** None.

**Tests.** `tagged_call_that_cannot_be_returned_whole_is_an_error`.
