# W531: A model file with a zero-filled range was served as intact

**Found by** an independent test, `reports/zero_filled_model`. With zeros in its last tenth, as after an interrupted download into a preallocated file, granite answered `!!!!`. With 16 MB of zeros in the middle, its answers were fluent and wrong. A rollout's check passed.

**Cause.** The loader rejected only weights that are not finite, and the checksums detect only a change after the first start.

| Option | Verdict |
| --- | --- |
| Reject an all-zero matrix or norm in the backend's loader | Not built. It misses a range within the embedding, which is over a quarter of the file, and every model on llama.cpp's backend |
| Reject every long range of zeros | Not built. The rows of unused tokens can be zero |
| Reject constant logits | Not built. It misses the fluent answers |
| **Reject a range that covers a matrix or norm, or that has 4 KiB and ends within a row** | Chosen. Intended zeros are biases or whole rows, and lost ranges end anywhere |

**Fix.** `zero_ranges.rs` collects the ranges in the pass that hashes the file, so the card is not read again. It applies to both backends and to a rollout's check.

**Limits.** A range within one matrix is missed if both of its ends are within 32 bytes of a row's boundary: about 1 % of such ranges for rows of 612 bytes. A model with an intended all-zero matrix, such as an untrained depth extension, is refused.

**Tests.** `zero_filled_range_is_refused_on_both_backends`, `whole_rows_of_zeros_are_accepted`.
