# The engine on our own backend

**Problem.** llama.cpp's results depend on the batch and the CPU. The engine therefore padded batches, avoided the fastest kernels, computed each answer again, and gave x86-64 and ARM different fingerprints.

## Decisions

- **One session, two sequences.** `LlamaSession` has the tokens, the sampler and the draft. `ExactSequence` runs on our backend, and `FallbackSequence` on llama.cpp's.
- **The fallback has one mode,** fixed batches of 32 tokens with uncoded state. That mode existed for Q4 weights, and needs no knowledge of llama.cpp's kernels.
  Keeping any-position reuse for rejected models would have kept the padding, the audit of summation orders, the SDOT kernel with its linker `--wrap`, and a second connection of the codec: about 800 lines.
- **Reuse in whole slices.** A token attends to its own slice unrounded, so a partial slice has no coded form. The options for a text that ends inside a slice:

  | Option | Cost for a mean of 8 tokens on the reference box |
  | --- | --- |
  | Store and send their unrounded rows | 120 KB or more, or 0.12 to 0.5 s on the link |
  | Round each token at once | Nothing, but the KL divergence was 0.0117 instead of 0.0076, and each generated token pays for the codec |
  | Let the engine hide it, and report the tokens as cached | The same time as below, and a wrong `cached_tokens` |
  | **Compute them again** | 0.08 s |

  The node already supported an alignment. With 16 in the stand-in, 31 of its 193 tests failed, but none by a panic of the node or a wrong answer. The failures that I read count tokens exactly or derive keys themselves.
  One opt-in privacy test (pasted templates) saw a job end 0.3 s apart, against a limit of 0.1 s. Its cause was not traced. It has since passed with this alignment, and now runs with both.
- **One checkpoint.** Those 8 tokens are a third of a warm question. So the sequence remembers the unrounded rows of the one slice in which the last truncation fell. From the second question on, a repeated system text costs nothing,
  unless the idle box preloads another conversation in between. With 1.5 s between questions, 3 of 5 kept the checkpoint. Keeping it across imports would let it outlive the provenance and the cache salt of its tokens.
  The node still decides which tokens a prompt may reuse, so the checkpoint adds no timing channel between private and shared text.
  We looked at this again, and kept it. The stored slices hold only rounded rows, and the tokens after a cut attend to the unrounded ones, so no reader of today's formats can resume inside a slice with the same bits.
  The cost is 7.5 tokens on average and 15 at most: 0.07 and 0.13 s on the reference box with SmolLM2, or 0.13 and 0.27 s with granite. An idle box could compute them after a preload, which was not built. It would not help fetched state.
- **Snapshots and decoded blocks share the state's immutable slices,** instead of copying them. Their limits stay in bytes, and so hold twice the tokens.
- **Our own samplers.** llama.cpp's use the C library's `expf`, an unstable sort and the C++ library's distributions. Ours use the `libm` crate, a total order and BLAKE3's output stream.
- **The check at load time** has 69 tokens instead of 3 times 128 and imports. It no longer decides anything for our backend, but its digest stays in the fingerprint: a CPU that computes wrongly shares nothing.
- **`calibrate` anchors on llama.cpp.** It used to scale each model's `f16` prefill to 43 tokens/s, which would hide any gain and make all models equally fast.
  It now times SmolLM2-135M on llama.cpp's backend with the settings of 0.7.0, alternately with the subject on AVX2.

## The profiles

`kvmesh-lab calibrate --thread-count 1`, with AVX2 on a Zen 5 VM at a load average of 60 to 80. The reference ran at 137 to 158 tokens/s there. At a lower load it ran at 194 to 229, against 192 for 0.7.0's own program.

| Model | Prefill time over the reference's | Tokens/s on a box | Import (ms per token) | Bytes per token |
| --- | --- | --- | --- | --- |
| SmolLM2-135M, 0.7.0 | 1.07 | 40 | 0.88 | 2,830 |
| SmolLM2-135M | 0.36 | 119 | 0.34 | 3,301 |
| granite-4.0-350m Q8_0 | 0.81 | 53 | 0.50 | 5,312 |
| granite-4.0-350m Q5_0, twice | 1.03, 1.03 | 41 | 0.40, 0.36 | 5,427 |
| The same after its kernels were improved, with the reference at 227 tokens/s | 0.90 | 48 | 0.38 | 5,427 |

A first series at the lower load gave 90, 41 and 25 tokens/s. Its kernels had debug assertions and overflow checks, so the share of the load in that difference is unknown.

The profiles were then measured three times with a release build, on four vCPUs that ran nothing else. Other vCPUs were busy, and the reference ran at 196 to 245 tokens/s.
SmolLM2 had 112, 115 and 112 tokens/s, and 0.32, 0.30 and 0.31 ms. Granite's Q5_0 had 57, 54 and 56 tokens/s, and 0.38, 0.38 and 0.39 ms. So the load had favored the first by 6 %, and cost the second 14 %.
After [SmolLM2's new calibration](recall.md) and faster kernels, three more runs gave 114, 126 and 123 tokens/s with 0.33, **0.38** and 0.34 ms, and for granite 58, 56 and 58 tokens/s with 0.32 to 0.33 ms.
The files keep the earlier, slower prefill rates, with which the workloads were measured. They took only the decoding times, and SmolLM2's import time and 3,321 bytes.

The profile of `f16` state was removed, because no box has that size any more.

## granite in 512 MB

`bench measure memory --memory-mb 427` with Q5_0 weights and 4,096 tokens, one run of a dev build each. The figures are peak RSS less the program's 45 MB of file pages. Weights take 242 MB, the state 62, its coded form 22 and the vocabulary about 25.

| Cumulative change | Full context | Concurrent fetches | All stages |
| --- | --- | --- | --- |
| None | 388 | 426 | Not recorded |
| One malloc arena, slices from `mmap`, and no copy of the logits | 390 | 413 | 416 |
| Exported blocks share the engine's coded slices | 373 | 408 | 419 |
| All three buffers halved | 374 | 393 | 393 |
| **The fetch buffer whole again** | 373 | 402 | **404** |

Halving the fetch buffer was a mistake that only the benchmark's token counts showed: each prompt fetched 1,160 tokens instead of 2,300. A prompt fetches from its end and can import nothing until its computation meets that state,
so the buffer bounds the whole fetch. Fetching in windows from the front would lift that limit, and was not built. The buffers of a larger box were not measured again, so `BUFFER_BYTES` is still that of 0.7.0.

## Across versions and CPUs

- A data directory of 0.7.0 with a recurring prompt was opened by this version. Its old blocks were gone and the prompt's were rebuilt within 10 s, without a request.
- In a mesh of three x86-64 boxes and two aarch64 ones under QEMU (Cortex-A53 and A76), the latter fetched 608 and 352 tokens of coded state, and sampled the same 12 tokens with the same seed.
