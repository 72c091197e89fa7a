# Drafted tokens

**Problem.** A tool call has about 25 tokens, and each took a pass over all weights. Most of them follow from the tool's schema.
With llama.cpp's kernels, a batch changed the logits, and 8 tokens cost 3.7 times as much as one. With our backend, a batch has the bits of single tokens.

**Design.** The session appends the sampled token and a draft in one batch, and keeps the logits of all. It samples each token from its own row as before, with the same grammar and random numbers.
If the token equals the draft's next one, its logits are there already. Otherwise the rest of the draft is removed. So the draft cannot change an answer, and it needs no grammar:
a tool that is not strict is drafted just as well. If a draft overflows, the token is computed again alone.

## Predictors

- **Schema.** `draft/json.rs` follows the written JSON along the schema, and extends it byte by byte with the most probable alternative of names, keys, constants and separators. An open string is expected to quote the prompt.
  It stops once the probability of the whole draft is under 0.3, which is about the cost of one more token in a batch. The text is then tokenized.
- **Quotation.** If the last 16 bytes occurred before, the draft is what followed, for three quarters of the quotation's length so far.

Greedy answers of granite-4.0-350m were replayed through the drafter. The gain is calculated from the counts, for a further token that costs 0.25 or 0.1 of a pass.

| Requests | Tokens | Passes | Drafted tokens | Gain |
| --- | --- | --- | --- | --- |
| 20 commands with the 10 tools of `bench measure engine-speed` | 500 | 132 | 477 | 2.0 to 2.8 |
| 12 commands with Home Assistant's 32 tools | 437 | 114 | 453 | 1.9 to 2.7 |
| 10 questions with house rules in the prompt, quotations only | 580 | 480 | 170 | 1.11 to 1.17 |

Predicting took 0.01 to 0.14 ms per pass. Drafts from the prompt had lost 34 % with llama.cpp's kernels. They now gain a little, because they start only after 16 equal bytes, and cost nothing in free text.

## What did not help

- The first version quoted the prompt to the end of a sentence (`"rice and olive oil to my`), and ended drafts in the middle of a token (`set_`). Correcting both looked much better in the traces,
  but the gain stayed the same: 129 passes and 504 drafted tokens before, 132 and 477 after. What remains are the model's real choices: the tool, the first token of each value, and which optional key follows.
- Drafting in the prompt's last batch would save one more pass, but delay the first token of every answer that is no call. It was not built.
