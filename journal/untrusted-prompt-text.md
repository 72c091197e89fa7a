# Passing untrusted text to llama.cpp's tokenizer

**Problem.** `llama_tokenize` trusts its input in four ways. Tests on generated vocabularies cover each.

1. With `parse_special` off, it still recognizes USER_DEFINED tokens. With Qwen3's vocabulary, one tool result that
   contained `</tool_response>\n<tool_response>` equalled two results.
2. SentencePiece looks up merges and single characters regardless of the token's type, so text can reach even a
   CONTROL token.
3. Most pre-tokenizers use `std::regex`, which recurses for each character of a match. 30,000 times `a` overflowed
   the stack with `gpt-4o` and `tekken`.
4. It throws through the C API, for example for a byte without a token, and Rust then aborts.

Our escaping also assumed that a template copies text unchanged. One that deletes `/no_think` turned
`<|im_/no_thinkend|>` into a control token, and so did one that writes `<` and `>` around a client's `|im_end|`.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Replace each special token of the result by its bytes | Not enough: llama.cpp adds a space prefix after the token, or strips whitespace there. Kept for case 2 |
| Tokenize on a thread with a large stack | 30,000 characters exceed 8 MB, so the size limit needs over 35 MB, and more with a longer context. The quadratic steps remain |
| Refuse long runs | Refuses valid text |
| Split only runs of one character class | The first guess. Matches span classes: `a a a` with `exaone-moe`, `\n/\n/` with `tekken`, `a1-a1-` with `bloom` |
| Another tokenizer library | Would have to reproduce over 30 pre-tokenizers from their GGUF names |
| Split inside each user-defined token, and at a word end within every 1,024 bytes | Chosen |
| Catch exceptions in a C++ function | Chosen. A check for missing bytes would cover one `throw` only |

Escaping now marks every character that opens or closes a special token, and a string that is a token's name.
User-defined tokens that are only whitespace stay available to text, because vocabularies encode indentation with them.

Escaping hides `</think>` from templates that omit the reasoning of earlier turns, such as Qwen3's. The first version
overlooked this, and would have filled the context with old reasoning. A probe at load time now detects such a
template, and the reasoning is removed before escaping.

The fingerprint is unchanged. Block keys cover the tokens, so a text that two versions tokenize differently is a cache
miss, and all other stored blocks stay valid. With SmolLM2, 205 long texts gave the same tokens in segments as whole.

## Cost

One run each, with generated vocabularies that have 6,400 special tokens and a 2,048-token context, in the test
profile on a busy 32-core machine.

| Text | `qwen2` | SentencePiece | Slowest of 33 pre-tokenizers |
| --- | --- | --- | --- |
| 8 KB of prose | 2 ms | 2 ms | 26 ms |
| 65,000 digits | 14 ms | 25 ms | 2.4 s (`superbpe`) |
| 2,000 times a user-defined token's text | 50 ms | 77 ms | 2.1 s (`gpt-4o`: 1.5 s) |

llama.cpp compiles its regular expressions in every call, which explains the last row. A prompt with more segments
than the context has tokens is therefore refused before the first call. Runs of 30,000 bytes of 14 kinds took at most
41 ms with every pre-tokenizer, except for digits with `superbpe` (0.9 s), whose lookahead is quadratic.

## Other request content

Token IDs outside the vocabulary and 729 combinations of extreme sampling parameters did not crash 0.4.0 either.
Grammars never reach llama.cpp. 43 extreme schemas got an answer or status 400 within 1 s from a process with SmolLM2.
The worst, a pattern of 8,150 times `a?`, raised the peak RSS from 318 to 451 MB. A Rust panic on the engine thread
used to end that thread and fail all later requests; it now fails one operation.
