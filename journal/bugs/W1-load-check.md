# W1: The load check passed batch-dependent weights by chance

**Found by** a model, with the case `engine/load_check_false_pass`. With some K-quant tensors, the second or third answer of a conversation differed from a fresh box's.

**Cause.** The probe sent 7 or 9 tokens through llama.cpp's kernels for short batches, and took equal digests as proof. Quantizing the activations often hides a difference in the last bit.

**Fix.** `ffi/tensors.rs` reads the tensor types, and allows arbitrary batches only for kernels whose source shows one summation order. Everything else gets fixed batches of 32 tokens,
where a reused token was always computed in the same batch as in a cold prefill. The probe can only restrict this further.

| Tensor | What `ggml/src/ggml-cpu` of llama-cpp-sys-2 0.1.161 does | Any batch? |
| --- | --- | --- |
| Vectors, embeddings, `output.weight` | Used row by row, or only with a batch's last token | Yes |
| Q8_0 with AVX2 | `ggml_vec_dot_q8_0_q8_0` and all tiles of `tinyBLAS_Q0_AVX` use one accumulator, block by block | Yes |
| Q8_0 with SSE4 or ARMv8.0 | Always the row kernel, or our SDOT kernel with [its order](../arm-kernels.md) | Yes |
| Q8_0 in other builds | AVX alone adds blocks in pairs for one token, and ARM's dotprod and i8mm repack the weights. AMX was not analyzed | No |
| F16, BF16, F32 | `llamafile_sgemm` from 2, 4 or 8 tokens on, and the row kernel below | Only if batches are padded to 8 |
| K-quants, IQ types | `tiled/` from 8 rows on | No |
| Q4_0, Q4_K, IQ4_NL, MXFP4 | Repacked, with another kernel for the rows beyond a multiple of 4 | No |
| Experts, other types, further files of a split model | Not analyzed | No |

The batch size is part of the fingerprint, so no block that was saved or signed under a false pass has a valid key. The default model's fingerprint is unchanged.

**Rejected.** A longer probe, or comparing the matrix products, is still a sample. Padding `q8_0` batches leaves the repacked kernels.

**Test.** `weights_with_batch_dependent_kernels_get_fixed_batches`. Its Q4_0 model passed the probe before the fix.

**Cost.** A model that passed and is not on the list loses its cache once. It then recomputes up to 31 tokens per prompt, and prefills in batches of 32, which [measured](../real-model-numerics.md) 12 to 16 % slower with Q8_0.
