# W85: A number in quotes became another number

**Found by** a model that had not written [the grammar](../output-grammar.md), with SmolLM2-135M and granite-4.0-350m.

**Cause.** A type was a choice. If the model opened a string where the schema has a number, the quote was masked, and the model wrote another value in another context.

| Without a grammar | The client got | Now |
| --- | --- | --- |
| `"1,250 euros"`, `"1,299.00"` | 1 | 400 |
| `"07:30"` | 7.3 | 400 |
| `"2022"` | 2020 | 2022 |
| `"red"`, for a brightness | 25 | 400 |
| `"$12.50"`, `"85%"`, `"21.5°C"`, `"twenty"`, `"A spider has 8 legs."` | The right number | 400 |

**Fix.** Within an object or an array, the model finishes that string. If it is exactly one JSON number, its quotes are omitted. Otherwise the validator names it.

**Cost.** It is real, because a format's schema is not in the prompt. Of 20 model-written prompts with Pydantic's schemas, SmolLM2-135M lost 2 right answers and 3 wrong or invented ones, and granite-4.0-350m lost 1 right answer.
Of 16 that start at a number's key, SmolLM2-135M lost 4 right answers, and 2 wrong ones became an error and the model's own value. A client can detect an error, but not a price of 1.

**Not built.** Masking only a string that starts with no digit would keep `"$12.50"` and the spider, but would still turn `"red"` into a number. Stripping units or separators guesses: `1,250` is 1.25 in German.

**Tests.** `quoted_number_keeps_its_value_or_reaches_the_validator`.
