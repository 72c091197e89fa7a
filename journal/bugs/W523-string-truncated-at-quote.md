# W523: A message lost its second half

**Found by** an independent test, `calls/string_truncated_at_quote`.

**Cause.** A full object masked the comma after a string with an unescaped quote. With `strict`, that flag in the prompt also made the model end the message. Likewise, an answer ended at its first record although the model wrote a second.

**Fix.** After a free string or a number, the model continues, and a repeated key or other text fails. So does a second value after the root. `strict` is not rendered. See [the rule](../output-rule.md).

**Cost.** A format decodes at least one more token. A forced root object can still hold only the first record of an array that the model would have written.

**Tests.** `rest_of_a_string_or_a_second_record_is_never_dropped`.
