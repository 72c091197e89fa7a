# W57: The repetition detector cut a call with many required items

**Found by** a model, with `minItems: 300` and the default `tool_choice`. The call ended with `length`. 0.6.0 returned it.

**Cause.** H18's fix exempted tools only if a call was required, because one tool with a color's three items would otherwise exempt every plain answer.

**Fix.** The exemption also applies once the answer has begun a call.

**Test.** `required_items_exempt_an_optional_call_but_no_plain_text` fails without the exemption.
