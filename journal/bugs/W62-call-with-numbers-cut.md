# W62: The repetition detector cut an optional call whose items differ in numbers

**Found by** a model, with granite-4.0-350m. A call with 26 meter readings ended with `length`. 0.6.0 returned it.

**Cause.** H18's fix ignores digits in plain text, where a runaway list counts its items. It did so for every request without a JSON format, and so inside optional calls too.

**Fix.** From the start of a call on, an answer is treated as JSON. A runaway of calls that differ only in numbers then ends at the context's end.

**Test.** `items_that_differ_in_numbers_are_a_repetition_only_in_plain_text` fails without the fix.
