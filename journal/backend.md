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

Decoding reads one stream per thread. A loop that reads four streams got 28 instead of 21 GB/s, but on the Zen 5 one, two and four streams with a kernel's work got 33, 33 and 32.

## A second round

Prefill of 1,280 tokens with coded state and one thread, on the Zen 5. Two builds computed each batch in turn. None changes a bit.

| Change | Gain by itself |
| --- | --- |
| An AVX-512 kernel for the codec, which had 11 % of the time, with a cheaper softmax loop | SmolLM2: 7 %. With AVX2, which gets only the loop, 2 % |
| Both runs of 4- and 5-bit codes in 16 bits, with the same loop | Q5_0 with AVX2: 3 %. By llvm-mca, a Cortex-A53 needs 9.0 instead of 11.3 cycles per 32 products in a prefill, and an A72 5.0 instead of 5.2 |
| Four groups share their reductions when they are quantized | SmolLM2: 3.5 % with AVX-512, and none with AVX2 |
| Other tile shapes, or inputs interleaved by token, in a C model of the kernel | None. All reached 75 % of the peak: 36 of its 132 operations apply scales |
| Q6_K's center as an integer, which saves 2 or 3 of 16 operations but changes bits | -27 to +1 % with AVX-512, where LLVM spilled registers; 2 to 5 % with AVX2. Not kept |

Q6_K, with two scales per group, remains the worst case against llama.cpp.

## Through HTTP

Each cell has kvmesh's median in ms, and llama-server's time over it, with the range. Weight types are granite's. Seeds were 21 to 23. The other 28 vCPUs had a load average of 50 to 130, and one-thread runs ran four at a time.
The build had SmolLM2's calibration without [the keys' gain](recall.md).

| Model, threads, instructions | Prefill at 1200 | Prefill at 4000 | Question at 1200 | Question at 4000 | Decode at 1200 | Decode at 4000 | Tool call |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SmolLM2, 1, AVX2* | 2,374: 1.76 (1.3 to 2.6) | 9,583: 2.79 (2.6 to 3.6) | 166: 1.14 (0.5 to 3.4) | 127: 2.07 (0.7 to 2.6) | 10: 2.35 (1.4 to 4.7) | 15: 2.50 (2.0 to 3.0) |  |
| SmolLM2, 1, AVX2 | 1,893: 2.74 (2.3 to 3.1) | 9,151: 3.02 (2.7 to 3.1) | 76: 1.95 (1.2 to 3.7) | 113: 2.41 (1.4 to 4.0) | 10: 2.06 (1.5 to 3.1) | 15: 2.96 (1.6 to 4.6) |  |
| SmolLM2, 4, AVX2 | 726: 2.52 (2.0 to 2.8) | 3,624: 2.51 (2.4 to 2.8) | 36: 2.21 (0.8 to 3.1) | 65: 2.36 (1.7 to 4.3) | 6: 2.35 (1.6 to 6.6) | 8: 3.10 (2.1 to 3.9) |  |
| Q5_0, 1, AVX2* | 4,170: 3.95 (2.9 to 4.1) | 19,196: 3.86 (3.7 to 4.2) | 154: 3.09 (1.4 to 3.8) | 217: 2.84 (1.4 to 4.5) | 17: 2.52 (2.0 to 4.6) | 24: 2.95 (2.0 to 4.2) | 415: 3.75 (1.9 to 6.5) |
| Q5_0, 4, AVX2 | 1,398: 3.80 (2.5 to 5.2) | 5,618: 3.95 (3.7 to 5.2) | 60: 3.13 (1.9 to 8.2) | 82: 3.10 (2.5 to 4.9) | 9: 2.89 (1.8 to 5.4) | 11: 2.75 (1.6 to 3.2) | 141: 4.87 (3.4 to 8.9) |
| SmolLM2, 1, best* | 960: 4.79 (3.5 to 5.0) | 3,503: 7.31 (6.8 to 7.4) | 99: 1.67 (0.9 to 6.6) | 75: 2.63 (0.5 to 7.0) | 10: 2.20 (1.5 to 3.1) | 12: 2.39 (1.9 to 3.7) |  |
| SmolLM2, 4, best* | 413: 3.02 (3.0 to 5.6) | 1,725: 4.75 (4.5 to 5.7) | 51: 3.86 (1.1 to 21.6) | 53: 2.83 (0.6 to 17.5) | 6: 2.90 (1.6 to 11.8) | 7: 2.62 (2.0 to 4.4) |  |
| The same, seeds 24 to 29 | 366: 4.21 (3.9 to 4.7) |  | 21: 4.08 (1.5 to 7.2) |  | 6: 2.34 (1.5 to 4.5) |  |  |
| Q5_0, 1, best* | 1,813: 6.12 (6.0 to 7.3) | 8,586: 5.67 (5.6 to 6.3) | 77: 3.92 (1.4 to 7.0) | 95: 3.58 (2.0 to 6.3) | 14: 3.03 (2.1 to 4.1) | 19: 2.76 (2.4 to 3.9) | 201: 6.04 (3.9 to 9.5) |
| Q5_0, 4, best | 676: 5.27 (4.9 to 8.8) | 2,835: 6.15 (5.4 to 8.2) | 31: 4.77 (2.5 to 6.3) | 56: 3.84 (2.0 to 5.0) | 8: 2.42 (1.8 to 3.4) | 10: 2.82 (2.1 to 3.2) | 94: 5.84 (3.8 to 31.0) |
| Q8_0, 1, AVX2 | 5,036: 2.37 (2.3 to 3.4) |  | 113: 2.68 (1.1 to 4.0) |  | 21: 1.89 (1.4 to 3.2) |  |  |
| The same, Ollama API | 4,236: 3.15 (2.1 to 3.2) |  | 135: 2.43 (1.7 to 3.8) |  | 22: 2.07 (1.4 to 3.2) |  |  |
| Q8_0, 1, best | 2,053: 5.66 (4.4 to 5.9) |  | 55: 5.42 (2.6 to 8.0) |  | 19: 2.12 (1.0 to 3.6) |  |  |
| Q4_0, 1, AVX2* | 3,844: 2.64 (2.4 to 3.2) |  | 114: 1.68 (1.0 to 3.7) |  | 12: 2.62 (1.7 to 4.1) |  |  |
| Q4_0, 1, AVX2 | 3,962: 2.34 (2.1 to 3.0) |  | 129: 1.75 (1.3 to 2.7) |  | 13: 2.20 (1.8 to 2.6) |  |  |
| Q4_0, 1, best* | 1,709: 4.03 (3.2 to 4.2) |  | 85: 1.89 (1.1 to 3.5) |  | 12: 2.13 (1.8 to 2.9) |  |  |
| Q4_K_M, 1, AVX2 | 4,331: 2.23 (1.8 to 2.5) |  | 117: 2.35 (1.2 to 3.2) |  | 16: 2.05 (1.4 to 2.7) |  |  |
| Q4_K_M, 1, best* | 1,722: 3.88 (3.2 to 4.9) |  | 68: 2.24 (1.1 to 3.9) |  | 14: 1.99 (1.2 to 2.9) |  |  |
| Q6_K, 1, AVX2 | 4,562: 2.20 (1.7 to 2.3) |  | 144: 2.34 (1.0 to 3.6) |  | 20: 1.87 (1.4 to 2.5) |  |  |
| Q6_K, 1, best | 2,127: 2.74 (2.0 to 3.1) |  | 74: 3.24 (2.0 to 4.1) |  | 15: 2.21 (1.5 to 2.6) |  |  |

\* One box served all rounds. While idle it preloaded an earlier round's text, which had more uses, so many questions also restored their prefix. The benchmark now starts a box for each text.
The box [now keeps the last prefix decoded](decoded-blocks.md#the-unused-context).

## Checks

`scripts/test-sanitizer.sh` found nothing with scalar, AVX2, AVX-VNNI and AVX-512 kernels. It covers neither ARM nor data races.
Three generated models had the stored calibrations with each of those, and under QEMU as a Cortex-A53 and a Cortex-A76.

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

## A Xeon with AMX

llama.cpp's native build uses Intel's matrix unit for Q8_0 and Q6_K, but not for Q5_0. With GCC 12 it ends with SIGILL, which `scripts/build-llama-server.sh` patches: without that, the peer would have lost its best kernels.
These runs had one thread, each side's best instructions, seeds 41 to 43, and a load average of 55 to 85 on 32 vCPUs. A run on an idle machine failed, because it could not download the models.

| Model, tokens | Prefill | Question | Decode |
| --- | --- | --- | --- |
| SmolLM2, 1,200 | 1,254: **2.20** (1.6 to 2.8) | 69: 2.19 (1.5 to 3.1) | 15: 1.77 (1.1 to 2.6) |
| granite Q5_0, 1,200; only the peer without flash attention, which a first round had shown to be faster | 2,609: 7.26 (6.7 to 12.8) | 135: 3.72 (1.7 to 7.5) | 30: 2.71 (1.4 to 5.8) |
| SmolLM2, 4,000; only the peer with flash attention, which is slow for questions and decoding | 11,616: **2.78** (2.5 to 3.9) | | |
| granite Q6_K, 1,200; another job shared the core at the end | 6,408: **2.06** (1.5 to 2.4) | 199: 2.47 (1.1 to 5.9) | 48: 2.26 (1.4 to 3.7) |

**SmolLM2 misses the aim of 3.5 on this CPU.** At 1,200 tokens that would need 1,430 tokens/s through HTTP, and the backend alone reaches 1,100 to 1,375 without the codec. So we built AMX kernels for the weights and for attention (commit dc17d829, removed by a9add7d6).
They keep the order of all float operations, but their results were never compared with the scalar ones.

| Prefill of 1,200 tokens without the codec (tokens/s) | AVX-512 | AMX, inputs loaded in place | AMX, inputs copied into blocks |
| --- | --- | --- | --- |
| SmolLM2 | 1,147, 1,247; later 1,376, 1,349 | 795, 945 | 1,281, 1,270 |
| granite Q5_0 | 608, 602 | | 561, 557 |
| granite Q6_K | 432, 385; later 502, 492 | 319, 255 | 334, 335 |

Each group of 32 columns has its own scales, so every product of 16 x 16 sums goes through memory and then through 48 to 64 vector operations.
In a C model, that step took 17 to 24 ns with all operands in the L1 cache, which made us expect twice the speed. With a batch's real footprint it took 25 ns at best and 34 on average, and in the backend about 40, as AVX-512 does.
Scales for 64 or more columns would help, but change every result. No box has this unit.

**Q6_K stays as it is.** Its two scales per group make 16 vector operations where Q5_0 has 12, and it prefills at 0.82 of Q5_0's rate. The only shorter form, in the table of the second round, changes bits and would save at most 8 % of a prefill.
