# The state codec

**Problem.** Every headline figure of 0.4.0 assumed 4,096 bytes of state per token and free local hits. SmolLM2-135M
has 23,040. We first made the lab charge real costs (`--engine-profile`). With the `f16` profile, `faults-building`
(simulator, one seed) had a p99 excess TTFT of 54 s, and `textbook` fetched next to nothing: a 2 to 8 Mbps link carries
11 to 43 tokens/s, and a box computes 43.

**Decision.** Round keys (before RoPE) and values inside the forward pass, and send the integer codes. The computing
box attends to the rounded state too, so computed and fetched state stay bit-identical. llama.cpp needs no patch: its
evaluation callback pauses once per layer. `crates/kvmesh-codec/src/layer.rs` has the arithmetic. An earlier PyTorch
study and C++ prototype chose its outline: weight errors by the output's Fisher matrix, decorrelate, predict from the
previous layer, and keep position 0 nearly exact. It reached 2,850 bytes with 26 MB of f16 matrices, and decoded in 7.6 %
of a prefill.

All timings are from a shared 32 vCPU AMD EPYC VM at a load average of 17 to 100. None is from a quiet machine or from ARM.

## Transform or per-channel

Both are built, and a calibration file selects one (`--per-channel`). Simulated `peak-building`, seeds 1 to 3, each with
its measured profile:

| Design | Bytes per token | KL, English | Import, % of a prefill | Calibration | Excess TTFT p50 / p95 / p99 (s) | Airtime (s/s) |
| --- | --- | --- | --- | --- | --- | --- |
| **Transform** | 2,830 | 0.0062 | 5.0 | 13.6 MB | 1.13 / 6.81 / 9.73 | 1.5 |
| Per-channel | 5,236 | 0.0070 | 1.7 | 0.3 MB | 0.90 / 11.08 / 17.25 | 2.7 |

The transform loses 0.2 s at the median, where local hits pay for decoding, and gains 7.5 s at p99. The per-channel
design's recall was not measured.

## Changes from the prototype

Sizes by layer are entropies on the calibration text for layers 1, 5, 12, 20 and 28.

| Option | Result | Kept |
| --- | --- | --- |
| 8-bit matrices, 16-bit inputs | Half the file. Rounding the analysis matrix adds 0.2 to 1.4 % of distortion. Integer sums are equal for every batch size and kernel | Yes |
| A predictor of rank 128, 96 or 64 instead of 384 | 15, 20 or 25 % more bytes, and more distortion, to save 17 to 33 % of the decoder's products | No |
| One of 16 magnitude levels per token and layer selects the tables | 5 % fewer bytes, for 15 bytes of side information | Yes |
| Code layer 0 instead of recomputing it from the tokens | 24 bytes more, but no second use of the model's weights | Yes |
| One ANS stack per token instead of per slice | About 6 bytes more. Truncation and export become list operations: export fell from 1.2 % of a prefill (`f16`) to 0.04 % | Yes |
| Position 0 as 16-bit fixed point instead of f16 | No record can express a NaN or an overflow | Yes |
| Random gaps in the calibration's positions, and text in five non-Latin languages | Meant for long prefixes and other scripts. Not measured by itself | Yes |
| 80 % instead of 50 % of the metric from quotations | Recall of 672 tuning facts 67.0 instead of 64.4 % (`f16`: 65.3 %), at 2,897 instead of 2,954 bytes and KL 0.0062 instead of 0.0058. The recall difference may be noise | Yes |
| Calibrate on each box | 1 CPU-hour, and floating-point results that need not agree. The file is built into the binary instead | No |

## Quality

`bench/measure_state_quality.py`, on held-out texts, in llama.cpp, with the prompt rounded and the answer not, as in a box. The aims are a
KL of at most 0.01, and recall within 2 points of `f16`. "Highest KL" is that of the worst of 19 texts. A change of recall is paired, with a
95 % interval that is clustered by prefix. The samples are those cases of `--recall-cases 120` that had finished when we stopped the runs.

SmolLM2-135M, with the built-in calibration of 0.5.0:

| Texts | Prefix tokens | Bytes per token | KL | Highest KL | Top-1 (%) | Facts | Recall, f16 (%) | Change (points) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| English | up to 4,668 | 2,876 | 0.0063 | 0.0072 | 95.8 |  |  |  |
| code | up to 4,018 | 2,934 | 0.0064 | 0.0064 | 96.5 |  |  |  |
| other Latin | up to 4,265 | 3,088 | 0.0073 | 0.0090 | 95.5 |  |  |  |
| non-Latin | up to 5,121 | 3,029 | 0.0057 | 0.0059 | 96.3 |  |  |  |
| facts, 1200 tokens | up to 1,477 | 2,828 | 0.0056 |  | 98.5 | 1,896 | 76.1 | -1.2 ± 1.2 |
| facts, 4000 tokens | up to 4,910 | 2,850 | 0.0074 |  | 97.8 | 1,800 | 58.2 | +0.7 ± 1.3 |
| tools, 1200 tokens | up to 1,042 | 2,723 | 0.0051 |  | 98.0 | 948 | 58.9 | +0.0 ± 1.7 |
| tools, 4000 tokens | up to 3,439 | 2,715 | 0.0082 |  | 95.1 | 3,040 | 18.5 | -0.9 ± 0.8 |
| **all facts** | up to 4,910 | 2,845 | 0.0065 |  | 98.1 | 3,696 | 67.4 | -0.3 ± 0.9 |
| **all tools** | up to 3,439 | 2,717 | 0.0075 |  | 95.8 | 3,988 | 28.1 | -0.7 ± 0.7 |

SmolLM2-360M, calibrated with `--divergence 0.0024`:

| Texts | Prefix tokens | Bytes per token | KL | Highest KL | Top-1 (%) | Facts | Recall, f16 (%) | Change (points) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| English | up to 4,668 | 4,854 | 0.0079 | 0.0111 | 95.5 |  |  |  |
| code | up to 4,018 | 4,776 | 0.0050 | 0.0050 | 97.8 |  |  |  |
| other Latin | up to 4,265 | 5,094 | 0.0070 | 0.0090 | 96.1 |  |  |  |
| non-Latin | up to 5,121 | 4,991 | 0.0051 | 0.0060 | 97.0 |  |  |  |
| facts, 1200 tokens | up to 1,461 | 4,775 | 0.0051 |  | 98.8 | 1,320 | 87.4 | +0.8 ± 1.3 |
| facts, 4000 tokens | up to 4,917 | 4,870 | 0.0076 |  | 98.5 | 1,272 | 75.9 | +1.0 ± 1.7 |
| tools, 1200 tokens | up to 1,042 | 4,447 | 0.0051 |  | 98.7 | 1,344 | 81.1 | -0.4 ± 1.2 |
| tools, 4000 tokens | up to 3,439 | 4,421 | 0.0111 |  | 96.0 | 4,160 | 39.1 | -0.4 ± 0.8 |
| **all facts** | up to 4,917 | 4,848 | 0.0063 |  | 98.7 | 2,592 | 81.8 | +0.9 ± 1.0 |
| **all tools** | up to 3,439 | 4,427 | 0.0096 |  | 96.6 | 5,504 | 49.3 | -0.4 ± 0.7 |

Every category meets the aims, and the intervals of all facts and all tools exclude a loss of 2 points. **With SmolLM2-360M, one English text (a
license) and the long tool lists have a KL of 0.0111.**
We then made that calibration's step 16 % finer by rescaling its file, which approximates `--divergence 0.0017`. English took 5,290 to 5,446 bytes, and the license's KL
fell to 0.0084. Ten long tool lists went from 0.0107 to 0.0100, within their noise. [The tool has since changed](#a-finer-calibration-for-other-models).

**The first measurement was too small to decide.** It had 320 answer tokens per text, and found a KL of 0.0115 for Dutch with SmolLM2-135M, and a loss of 3
of 48 tool IDs with SmolLM2-360M. With seven answers instead of two, Dutch has 0.0094, the highest of 12 tuning texts; `q8_0` state has 0.0044 on it. About
half of each KL is thus llama.cpp's own rounding of activations. We moved Dutch to the tuning set, and added 12 held-out texts before running any of them.
Our first recall texts used eight rooms with the same three facts each; `f16` recalled only 30 %, so we made the facts distinct.

We left the format and the built-in calibration unchanged, because a change gives a new fingerprint, and a mesh would have to switch as a whole:

| Option | Expected result |
| --- | --- |
| A finer step, up to 3,000 bytes | By the rule that half the distortion costs 20 % more bytes, 14 % less distortion, and 7 % less KL |
| A step per token and layer, from a linear function of the row | 38 % less second-order distortion at the same mean log step, or about 13 % fewer bytes. Fitted on 36 calibration sequences and evaluated on 12, not in llama.cpp. It needs 46 KB of weights and no new matrices, so it is the best candidate for a next format |
| A calibration with more languages | A second file of 14 MB in the binary. Not tried |

## A finer calibration for other models

A finer step alone had fixed the license but hardly the tool lists, so we suspected the calibration text, which had no list of nearly equal
entries. The tool now adds six such lists to its 48 generated sequences, and `--divergence` is 0.0016. That is the finest step whose size,
predicted from the metric's determinant, was under 5,350 bytes. Both were fixed before any quality run, and their gains were not measured separately.
The built-in calibration stays that of 0.5.0's tool, with 0.0024.

SmolLM2-360M on `--text-set confirmation`, which had never been run. These are all cases that had finished when we stopped the run, in an order fixed beforehand:

| Texts | Prefix tokens | Bytes per token | KL | Highest KL | Top-1 (%) | Facts | Recall, f16 (%) | Change (points) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tools | up to 3,438 | 4,357 | 0.0080 |  | 95.6 | 280 | 35.0 | +1.4 ± 2.1 |
| English | up to 4,509 | 5,287 | 0.0059 | 0.0072 | 96.4 |  |  |  |
| other Latin | up to 4,113 | 5,551 | 0.0072 | 0.0072 | 95.5 |  |  |  |
| non-Latin | up to 4,969 | 5,404 | 0.0049 | 0.0055 | 97.7 |  |  |  |

The license that had 0.0111 now has 0.0085, at 5,421 bytes. Single long tool lists range from 0.0058 to 0.0099.
The tool lists have a new seed but the old generator, and one of the six calibration lists has their JSON schema, with other words. They are thus
less independent than the texts. The sample is too small to bound recall within 2 points; [a later run](#repeating-the-calibration) does so for facts.

## Repeating the calibration

At `f12f75b`, we converted SmolLM2-360M again and ran `scripts/calibrate-codec.sh` with its defaults. It took 15 minutes on 10 cores (2.1 CPU-hours) and
at least 11 GB of RAM, and wrote 40 MB. A first attempt was killed when the shared machine ran out of memory. All results in this section use the new file.

We fixed the order beforehand: the seven texts of `--text-set confirmation`, then its fact cases, with the two lengths in alternation. No case started
after a deadline, and all that had started finished: 37 per length. The texts had been run once before, but chose nothing.

| Texts | Prefix tokens | Bytes per token | KL | Highest KL | Top-1 (%) | Facts | Recall, f16 (%) | Change (points) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| English | up to 5,203 | 5,280 | 0.0054 | 0.0074 | 96.4 |  |  |  |
| other Latin | up to 4,113 | 5,551 | 0.0072 | 0.0072 | 95.3 |  |  |  |
| non-Latin | up to 4,969 | 5,404 | 0.0048 | 0.0056 | 97.8 |  |  |  |
| facts, 1200 tokens | up to 1,327 | 5,296 | 0.0040 |  | 99.2 | 888 | 84.3 | +0.7 ± 1.5 |
| facts, 4000 tokens | up to 4,529 | 5,317 | 0.0058 |  | 98.8 | 888 | 76.8 | -0.7 ± 1.4 |
| **all facts** | up to 4,529 | 5,312 | 0.0049 |  | 99.0 | 1,776 | 80.6 | +0.0 ± 1.0 |

The interval of all facts excludes a loss of 2 points. **That of the long prefixes alone does not: it reaches -2.1.** We ran no tool lists, so the
manual's figure for tools is still that of the previous section's file.

| Bit-identity of `coded` state | Result |
| --- | --- |
| x86-64: the real-model test in `invariance.rs`, with random prefills, imports and truncations. 601 and 1,500 tokens, one trial each with 1, 2 and 3 threads | Equal state, logits and fingerprints |
| x86-64: two processes, three prompts of 1,222 tokens, 48 greedy tokens. Cold, warm, fetched (1,195 to 1,199 tokens) and restarted, with 1 thread | Equal answers |
| The same prompts with 2 threads: cold, warm, restarted, and on the second box | Equal to those with 1 thread |
| aarch64 under QEMU, as Cortex-A53 and as Cortex-A76: the same test, with 100 tokens, one trial and 1 thread | Equal state, logits and fingerprints on each CPU |

The test's model path is fixed, so we linked the model and its calibration under the default model's name. With 2 threads, the second box fetched nothing,
because it already held the state. The run with 1 thread therefore has `--set attests=false`.

Not run on aarch64, where one trial takes 27 to 31 minutes: more threads, whole processes, and a comparison of the two CPUs' fingerprints.

## Speed

This section and the next describe 0.5.0. [The codec's speed](codec-speed.md) has the later changes.

A matrix is 4.4 million products per token, and a prefill over 106 million. Encoding needs three matrices, and decoding
two and 11,520 symbols. At AVX2's 32 products per cycle, and a guessed 6 cycles per symbol, we expected
decoding to take 3.8 % of a prefill. **It takes 5 to 7 %, and misses the aim of 4 %.**

| Relative to an `f16` prefill of about 1,000 tokens | Added prefill time (%) | Import (%) |
| --- | --- | --- |
| First version, 1 thread | 6.8, 6.2 | 6.3, 6.3 |
| First version, 4 threads | 8.1 | 6.2 |
| Final, 1 thread, wall time | 13.9, 10.8, -0.5, 10.0 | 6.0, 5.9, 5.2, 6.4 |
| Final, 1 thread, CPU time | 8.0, -2.6, 15.3 | 6.7, 5.7, 6.2 |
| Final, 4 threads (the profile is the first run) | 5.3, -1.1, 17.3, 0.2, -0.7, 10.9 | 5.0, 4.8, 5.1, 4.7, 5.0, 5.3 |
| SmolLM2-360M, 1 thread, CPU time | 1.4, 4.2, 15.5 | 6.8, 6.2, 7.5 |
| SmolLM2-360M, 1 thread, wall time | 20.1, 4.4 | 6.1, 5.5 |
| SmolLM2-360M, 4 threads | -19.1, 9.9 | 3.0, 5.3 |

The prefill figures are too noisy to confirm the aim of 8 %: the 13 final ones of SmolLM2-135M have a mean of 6.7 %. By CPU samples, an import
is about 33 % predictor, 27 % synthesis, 23 % entropy decoding and 17 % conversion and copying.

- The 8-bit kernel for small codes has half the instructions, but made synthesis only about a fifth faster than the predictor.
- Entropy decoding first stalled on 8 KB tables. With 4 KB tables, and all tokens of a channel in turn, it went from about 5.9 to 4.4 ns per
  symbol, still twice our guess.
- Not built: dot-product kernels (VNNI, ARM's SDOT), 8-bit inputs for the predictor, and decoded copies on flash.
  At 20 MB/s, restoring 1,200 tokens takes 1.56 s coded and 1.53 s as `f16`, so such copies would gain nothing.

## Real processes

On one machine, behind the emulator, slowed to a box's speed.

| A new box's TTFT for 1,200 tokens at 8 Mbps (s), alternately | 0.4.0 | Coded |
| --- | --- | --- |
| Load average 45 to 100 | 16.2, 24.4, 17.3 | 8.4, 10.2, 5.9 |
| Load average 40 to 80 | 16.2, 16.3, 20.6 | 5.75, 5.70, 5.76 |

**This misses the aim of 5 s.** By calculation, 1,042 tokens take 3.3 s on the link, the import 1.2 s and the question 0.5 s.
Slices arrive from the back, so they are decoded only after the transfer; decoding them meanwhile would take the CPU from the front.

| 100 boxes, 151 prompts | TTFT p50 / p95 (s) | Local / fetched / computed tokens |
| --- | --- | --- |
| Simulation with the profile | 2.73 / 34.5 | 140,208 / 28,518 / 36,902 |
| Processes, load average up to 100 | 6.72 / 68.9 | 133,458 / 33,060 / 40,574 |
| Processes, repeated at a load average of 17 to 80 | 3.00 / 34.7 | 139,623 / 29,194 / 38,275 |

The second run agrees within 10 %. The first probably lacked CPU time. No answer was wrong or missing; the other promises were not checked. The mesh starts cold and has three times the peak's load.

With `kvmesh-lab run --model`, the lab's checker judges every promise. Shortly before 0.6.0, with decoded blocks and the faster decoder's profile:

| 100 boxes, 221 prompts | TTFT p50 / p95 (s) | Local / fetched / computed tokens | Violations |
| --- | --- | --- | --- |
| Simulation with the profile | 2.02 / 29.1 | 214,396 / 26,282 / 48,971 | 0 |
| Processes, at raised priority and a load average of 45 to 113 on 32 vCPUs | 2.67 / 35.6 | 212,724 / 29,408 / 50,339 | 0 |

**The processes are 32 and 22 % slower, which misses the aim of 15 %.** They computed only 3 % more tokens, and need about 20 cores, so we suspected
a lack of CPU time. An earlier attempt ended without a result when the disk was full.

We then ran the same workload once on a VM with 32 vCPUs that ran nothing else:

| 100 boxes, 221 prompts | TTFT p50 / p95 / p99 (s) | Local / fetched / computed tokens | Violations |
| --- | --- | --- | --- |
| Simulation with the profile | 2.02 / 29.11 / 43.65 | 212,840 / 27,615 / 49,194 | 0 |
| Processes, at a load average of 18 to 33 | 2.08 / 29.34 / 44.57 | 217,632 / 24,629 / 50,210 | 0 |

**They agree within 3 % at p50 and 1 % at p95.** Before this run we corrected [the size of the decoded tier](decoded-blocks.md#a-box-with-512-mb), and expected that
to explain most of the gap. It does not: with the processes' earlier 910 tokens, the simulation has 2.01 / 29.48. That leaves CPU time as the cause.

Three differences remain. The real chat template and tokenizer add 13 tokens to a prompt, some of them cached. The stand-in charges 0.1 s for the first token,
which a real model samples from the prefill's logits, so the two partly cancel. And a real model's generation is not slowed down.

[The default context](memory.md) and [ARM's dot-product kernels](arm-kernels.md) have their own entries.
