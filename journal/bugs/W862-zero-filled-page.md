# W862: A zero-filled page outside the matrices was served as intact

**Found by** an independent test of [W531's fix](W531-zero-filled-model.md), `reports/zero_filled_page`. With one page of zeros across two norms, at the file's end, or in the token types, granite gave wrong answers or omitted words, with status 200.

**Cause.** A norm counted only if all of it was zero, and a range only from 4 KiB, which the last page lacks. Token types were not checked, and a token of type 0 has no text.

**Fix.** A range may also end within a norm, or be the file's last page. A vocabulary with 128 tokens of type 0 is refused.

**Limits.** Shorter ranges of a matrix are still missed ([W934](W934-zero-filled-sector.md) covers norms). So are zeros in biases and in `tokenizer.ggml.scores`, where they can be intended.

**Tests.** `zero_filled_page_within_norms_is_found`, `zero_filled_token_types_are_refused`.
