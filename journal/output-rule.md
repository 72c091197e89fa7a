# A client gets what the model wrote

## The problem

[The last grammar](output-grammar.md) let the model choose again wherever a token did not fit a type, a key or a constant. A mask acts before the model has written its value, so "No" arrived as `true`.
Two rounds had each added exceptions to that rule, and independent tests then found thirteen more cases (W517 to W529).

## The design

The default is now the opposite: a refused byte fails the answer, unless `grammar/choice.rs` lists it.

- The model finishes each scalar, whatever the schema says. `conversions.rs` then converts it, or the validator refuses it. The writer buffers a member for as long as it may be converted or omitted, up to 2,048 bytes.
- The grammar of a call has no schema. Its arguments are validated, and only after a violation converted, by the same parser in the schema process. So untagged calls and arguments in a string get the same conversions.
- A union's fitting branches select only conversions and required keys. Keys and constants are those of all branches.
- A forced token starts no value, so that `":"` cannot select a type.
- `CallScanner` decides where a call starts, for the grammar and for the response.

## Measurements

All requests and labels are model-written and model-labelled. Decoding is greedy with granite-4.0-350m-Q5_0, so each figure is one deterministic run.

`python3 -m bench measure output-quality` sends each format without a hint, with its keys and with its schema in the prompt, and each command as `auto`, `strict` and `required`.

| Right / wrong / failed | 0.8.0 | First design | Now |
| --- | --- | --- | --- |
| 288 formats used for tuning | 202 / 76 / 10 | 201 / 70 / 17 | Not run |
| 144 calls used for tuning | 88 / 52 / 4 | 90 / 42 / 12 | Not run |
| 144 new formats | 97 / 36 / 11 | 96 / 35 / 13 | 100 / 35 / 9 |
| 72 new calls | 47 / 24 / 1 | 48 / 20 / 4 | 48 / 20 / 4 |

The new requests were written after the first design was complete. In all 648, it has 1 more right answer, **21 fewer wrong ones and 20 more failures**. Formats alone lost 1 right answer in each set.
Two conversions were added after the new requests had shown their use (a unit's name, and a boolean that repeats its key), so the last column is not independent.
Lost right answers are mostly lucky booleans, such as `true` for "Ice is colder than steam.", and optional keys that the model cannot know. Most remaining wrong answers are the model's own.

`python3 -m bench audit outputs` (Q8_0, 360 requests, first design) compares answers with raw completions: 205 equal, 7 conversions, 10 choices, 138 refused and invalid, and no violation.

## Options

On half of the tuning formats (144), where 0.8.0 has 105 / 34 / 5:

| Option | Result |
| --- | --- |
| **A forced opening, whose words and numbers the prompt must have** | 105 / 29 / 10 |
| Without that check | 105 / 32 / 7 |
| Also accepting a forced `[]` (chosen) | 106 / 29 / 9 |
| Letting the model write a Markdown fence | 105 / 29 / 10: no gain |
| Forcing required keys only at the object's end | 104 / 27 / 13. It drops nested data, and costs tokens |

The other half then fell from 97 to 87 right answers. `null` was masked in a forced opening, `"priority": 1` failed for an `enum` of words, and omitted members ran until the token limit.
Now `null` stays allowed, a rank may get a forced quote under the prompt check, and an object closes after its fourth undeclared key, or after one if it is full.

Not built: decoding the model's own string ahead, and discarding it. It would tell `"none"` from `"milk"` before a `[` is forced, but needs a rollback that llama.cpp's backend lacks for some models.
So a forced opening can still give `[]`, or a value whose words occur in the prompt by chance, and it refuses `["French"]` if the prompt lacks that word.

## Wrong guesses

- Keys and constants match in any case, and at first also after a choice. The model then wrote `"IteMs"`. A forced remainder is now exact.
- The prompt check first required the whole string, which refused "Flea Market Event" and 1 for "one soup".
- `calls/string_truncated_at_quote` still failed with `strict` when calls had no choices left. The flag was rendered in the prompt, where it made the model end the message. It is no longer rendered.

## Units

A unit is dropped only if the number's key, title or description names that unit and no other, or for `%` if the schema names none and its maximum is 100.
In a format, a number without description and maximum also keeps the model's unit if its key is `price`, `cost`, `total`, `amount` (`$`, `€`), `temperature` (`°C`, `°F`), `humidity`, `brightness`, `volume` or `battery` (`%`).
The unit stays if a parent's key, title or description, or a sibling's constant, names a scale or another unit of that quantity. So it does beside an unknown constant of a key such as `unit` or `currency`, and for the keys above if a parent has a description without that unit ([W932](bugs/W932-unit-in-context.md)).
Dropping every unit would turn `"85%"` into 85 for a probability, and `"$12"` into 12 cents.

## Profiles

`python3 -m bench measure profile-calls`, seeds 1 to 3: 30 generated house texts and two written ones (three times each), each with 10 commands, 3 greetings and 3 questions. The clients are a model-written one with six tools, and a recorded request of Home Assistant with eight.

| Client | Order | Release | 360 commands: right / wrong / text / markup / refused | 216 others: text / unwanted call / markup / refused |
| --- | --- | --- | --- | --- |
| Six tools | Own | 0.8.0 | 265 / 95 / 0 / 0 / 0 | 50 / 152 / 11 / 3 |
| | | Now | 265 / 95 / 0 / 0 / 0 | 55 / 153 / 0 / 8 |
| | Profile | 0.8.0 | 220 / 126 / 2 / 12 / 0 | 4 / 207 / 5 / 0 |
| | | Now | 231 / 127 / 2 / 0 / 0 | 7 / 208 / 0 / 1 |
| Home Assistant | Own | 0.8.0 | 98 / 215 / 0 / 7 / 40 | 11 / 116 / 44 / 45 |
| | | Now | 100 / 219 / 0 / 0 / 41 | 26 / 129 / 0 / 61 |
| | Profile | 0.8.0 | 127 / 190 / 0 / 1 / 42 | 0 / 156 / 33 / 27 |
| | | Now | 127 / 191 / 0 / 0 / 42 | 7 / 158 / 0 / 51 |

No answer is markup any more. Over both clients, the profile has 358 right calls against 365, where 0.8.0 had 347 against 363. Single texts range from 6 fewer to 4 more of 20.
**The profile still costs the small client 34 right calls**, mostly because the model prefers the brightness tool, and it causes more unwanted calls with both clients. It gains Home Assistant 27.

In these runs, commands repeated the tag, and greetings followed it with a sentence or with nothing. So a second tag is skipped and forces the JSON, a sentence is returned without the tag, and a lone tag gets a 400.
On seed 2, skipping every tag without forcing gave 1 fewer right call, and 4 fewer unwanted ones.

Other orders, pasted by the client, in right calls:

| Private text as | Six tools (100) | Home Assistant (100) |
| --- | --- | --- |
| The client's own order | 79 | 35 |
| **A second system message** | 66 | 43 |
| That, with the public paragraph | 26 | 34 |
| That, with the house text | 65 | 40 |
| The start of the user's message | 71 | 0 |
| A user message | 75 | 30 |
| A user message, and the reply "OK." | 79 | 49 |

The last order also won on 20 other texts (153 against 141, and 91 against 78, of 200), and on ten more with the client of `usage/profile_breaks_calls` (84 against 77; own order 78) and Home Assistant's 25 tools (44 against 43; own order 27).
It is the next thing to try. It was not adopted, because it makes a system text a user's, invents a turn, and takes the private text out of the preamble that a box caches; those effects were not measured.

A first command's prompt is unchanged: with a recorded request of 32 tools and a prepared profile, both releases compute 379 tokens.
