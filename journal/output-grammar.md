# A grammar that never substitutes

Its notion of a choice was [replaced](output-rule.md).

## The problem

0.7.0 compiled each schema with llguidance, and masked every token that it did not allow. With granite-4.0-350m, the first model in the tests that is trained for tools, that turned wrong calls into other, valid ones with status 200:
[W71](bugs/W71-unoffered-tool-substituted.md), [W63](bugs/W63-exponent-dropped.md), [W53](bugs/W53-property-order.md) and [W72](bugs/W72-schema-misread.md).
Earlier fixes (W47, W49, W54, W55, W64, W66) had each taught the grammar one more spelling, in about 1,400 lines around the library.

## Options

| Option | Result |
| --- | --- |
| Keep llguidance, and remove bounds, patterns and lengths from its copy of the schema | Not built. Its objects have a fixed order of keys, and a mask that is applied first still substitutes: if `}` is masked after `34`, the next best token may be `0` |
| Its parametric rules, for any order of up to 64 keys | Not built. They need our own compiler from schemas to Lark, and keep that fault of the mask |
| No grammar, only validation | Not built. A format's schema is not in the prompt, so a model cannot know its keys |
| **A parser that follows the schema, and is asked after sampling** | Chosen |

## The design

The model samples without a mask. An allowed token always stands, so a valid answer is the unconstrained one, at any temperature. For a refused token, the position of its first refused byte decides:

- **Within or directly after a number or a free string**, the answer fails. That covers `0171`, `5 * 60`, `11.7 million` and an unescaped quote, for which JSON's syntax alone would end the value early.
- **At a choice** of a type, a key, a name or a constant, the model samples again among the allowed tokens. These must repeat what the refused token had already decided, so `."}` can become `.",` but not `. 34`.
  After a refused `}`, only required keys follow. A tool that is not strict offers no choice except of its closing braces.

Only spelling is corrected: whitespace, a trailing comma, and a raw line break in a string. `null` is always allowed for a number or a free string, because the alternative is an invented value.

Unions are expanded for one value at a time, within a fixed budget. So the grammar needs no process of its own, no copy of the vocabulary, no trial compilation and no estimate of its size. Tools that are not strict start no process before the first token.

## Measurements

`python3 -m bench audit outputs` sends 360 generated requests to granite-4.0-350m, greedily, through both APIs, streamed and not. It compares each with the answer to the same prompt without a grammar.
One run of each version. The prompts are model-written, and many ask for an invalid value on purpose, so these are no rates of real use.

| Compared with the unconstrained output | 0.7.0 | Now |
| --- | --- | --- |
| Equal | 132 | 208 |
| A choice that the client asked for | 28 | 23 |
| Refused, and invalid | 0 | 129 |
| Substituted | 199 | 0 |
| Not returned, although valid | 1 | 0 |

| Right / wrong / failed, by the values in the prompt | 0.7.0 | Now |
| --- | --- | --- |
| 120 optional calls | 48 / 72 / 0 | 64 / 10 / 46 |
| 60 strict calls | 21 / 39 / 0 | 31 / 10 / 19 |
| 60 required calls | 24 / 36 / 0 | 30 / 8 / 22 |
| 120 JSON formats | 44 / 75 / 1 | 76 / 2 / 42 |
| All | 137 / 222 / 1 | 201 / 30 / 129 |

Of the 129 failures, 125 were wrong before, and 4 were right. Of the 30 wrong results, 19 are the model's own, and 11 follow a choice.
That run preceded the last two changes, of whitespace and of a digit after a comma. With them, 120 new seeds (`--first-seed 1000`) had no violation either: 69 equal, 7 choices and 44 refused.

With a captured request of Home Assistant and 20 model-written commands, 15 calls were as in 0.7.0, including the model's own mistakes. The other 5 now fail, and all had been wrong: "Open the blinds" started a timer.

`python3 -m bench audit schemas --count 160` peaked at 330 MB and 25 MB in the child process. 8 of its 40 ordinary schemas now fail validation, at temperature 1 with SmolLM2-135M. 0.7.0 answered all 1,500 of an earlier run.

## Wrong guesses

- A refused comma after a number seemed to be a choice. But in `{"euros": 1,500}` it ends the number, and only the next token shows that. The parser now accepts that comma, and passes a comma on only once a member follows it.
- A trailing comma was first an error, because masking `}` invents a member. SmolLM2-135M wrote one in 1 of 8 answers in JSON mode, so it is omitted instead.
- The model's own whitespace first reached the client. Clients of 0.7.0 got one line, so they still do.
- An unknown name was first always an error. SmolLM2-135M often repeats the example call of its prompt, which is no call and stays text.

## What a choice can still do

These are what the client asked for, and the manual says so. A strict `turn_on` may be called for "turn off". In a format, an undeclared key becomes a declared one, even an optional one with an invented value ([but not in a call](bugs/W86-optional-argument-invented.md)), and a missing required key gets a value.
A type is a choice too, except for a string in place of a number: SmolLM2-135M answered 2 for "twenty", which [is now an error](bugs/W85-quoted-number-replaced.md).
