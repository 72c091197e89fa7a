# A backend with one specified result

**Problem.** Every wait, copy and recovery is proportional to the engine's speed. Through HTTP, 0.7.0 prefilled at 0.65 to 0.95 of llama-server's rate, because bit-identity ruled out llama.cpp's fastest kernels.
Its results also depended on the CPU, so x86-64 and ARM shared nothing. No library specifies its results across batches and instruction sets.

## Where to attach

| Option | Result |
| --- | --- |
| A ggml device that computes each graph (the prototype) | Worked. It mirrored six private structures, ran in callbacks that cannot unwind, and kept llama.cpp's f16 cache beside ours: 35 instead of 12 KB per token |
| Read the GGUF metadata ourselves | Not built. It would repeat llama.cpp's rules for each architecture's defaults |
| **Translate llama.cpp's graph once, at load time** | No private structure, so no layout check. The only unstable function is `llama_graph_reserve`, whose mangled name the linker checks |

A graph lacks its inputs' values, such as the kind of window and Gemma's embedding factor. So the loader accepts only the five architectures whose logits the tests compare.
Weights are read tile by tile into anonymous memory. They have no second copy, and replacing the file cannot change a running model.
State is a list of immutable slices, so snapshots share memory and no cache has a capacity.

## Bounded sets

AVX2 needs four instructions per 32 products of arbitrary signed bytes, and the prototype reached 85 % of that. Our quantizer instead picks each scale so that 8 products fit 16 bits with any weights.
That takes 2.4 instructions, and 5 instead of 6 with NEON. Steps grow only in groups without an outlier, and those groups contribute little error.

| KL divergence from F32 weights, 768 and 512 positions | SmolLM2-135M | granite-4.0-350m |
| --- | --- | --- |
| llama.cpp, Q8_0, f16 state | 0.0030 | 0.0024 |
| The prototype, on another text | 0.0033 | 0.0032 |
| **All bounds** | **0.0040** | **0.0041** |
| Without those of activations | 0.0034 | 0.0039 |
| Without those of queries | | 0.0036 |
| Without those of probabilities | | 0.0039 |

Standard errors are 0.0001 to 0.0002. On the same machine but at another time, AVX2 prefilled SmolLM2 at 842 tokens/s instead of the prototype's 539. That includes fusing the gate and skipping most of the last layer.
We accept the 0.0007 to 0.0009, since the codec adds several times as much. On paper, Winograd's inner product and nibble planes also need four instructions.

K-quants' scales are rounded to f16, so that Q4_K and Q5_K share the kernels of Q4_1 and Q5_1. That costs 7 to 11 % more memory for those tensors.

## Smaller changes

SmolLM2's shape at 1,200 tokens with AVX2 on a quiet Zen 3, unless marked * for a loaded Zen 5. None changes a bit.

| Change | Gain by itself |
| --- | --- |
| Unpack 4- to 6-bit tiles once per batch* | Granite's prefill: Q5_0 262 to 350 tokens/s, Q4_0 about 15 % |
| Prefetch the next tile, against no prefetch | 4 tokens: 16.0 to 12.3 ms. One token: 0 to 7 % |
| Tasks of 8,192 instead of 512 groups | 20 tokens on 4 threads: 15.8 to 14.4 ms. With 128, 4 tokens took 22 % longer |
| Prefetch the next segment's keys and values; touch their pages first | About 4 % and 5 % of attention in decoding. We had expected half |
| Quantize in two loops* | A fifth of the row operations, or 2 % of a prefill |
| Huge pages for slices | Nothing, and 20 % of attention on the Zen 5*. Not kept |
| 3 instead of 4 tokens per AVX2 tile; aligned spills | 7 % slower; within the noise. Not kept |

Decoding reads one stream per thread. A loop that reads four streams got 28 instead of 21 GB/s, so interleaving tiles is the next thing to try.

## ARM, estimated

Cycles per 32 products in the Q8_0 kernel's loop, from llvm-mca 22, which ignores caches and memory. **No time was measured on ARM.** The Neoverse N1 stands in for the Cortex-A76.

| Core | llama.cpp: prefill / decode | The prototype | This backend |
| --- | --- | --- | --- |
| Cortex-A53 | 36.0 / 36.0 | 14.2 / 17.3 | 10.0 / 10.2 |
| Cortex-A72 | 10.7 / 10.7 | 4.9 / 5.9 | 4.9 / 4.8 |
| Cortex-A76, with llama.cpp's repacked SDOT kernel | 2.0 / 3.6 | 2.0 / 3.3 | 2.1 / 3.0 |

Without SDOT, three tokens per tile spilled, and took 12.7 cycles on the A53. Decoding Q5_0 takes 25 cycles there, because of its fifth bit.

## Measurements that failed

- On four CPUs that other jobs shared, llama-server's spinning threads took up to 30 s for an answer that usually took 1 s. Those runs were discarded, so four threads with AVX-512 are not compared.
- The quiet machine had neither AVX-512 nor the trained models. Its 4- and 5-bit figures predate the unpacking. Up to four cases ran at once on separate cores, so they shared memory bandwidth.
- Random weights repeat themselves, so drafts from the prompt raised their decode rate through HTTP, for granite's shape by a third or more. The manual's ratios for them use decoding without drafts.
