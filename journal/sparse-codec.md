# A faster state codec, calibrated from the GGUF file

**Problem.** Once templates are on the card, decoding them is the floor of the time to first token: 0.88 ms per token on the reference box, or 1.8 s for
2,000 tokens. And only SmolLM2-135M had a calibration, because one took an hour of PyTorch and differed between machines. The aims were 0.35 ms and 3,600 bytes
per token for SmolLM2-135M, and 0.5 ms and 6,000 bytes for granite-4.0-350m.

**Decision.** One format for the link and the card, in `crates/kvmesh-codec/src/sparse`, fitted by `kvmesh model calibrate` from forward passes.

All times are from a shared AMD EPYC VM at a load average of 20 to 28, with AVX2 in the codec. Nothing was timed on ARM or on a card.

## One form or two

An earlier study, with the old format's kernels, had concluded that no single code is both small and fast, and recommended rounding twice. Its figures:

| SmolLM2-135M | Bytes on the link / on the card | Box, CPU / card (ms per token) | Matrices (MB) |
| --- | --- | --- | --- |
| [The old format](state-codec.md): a dense predictor and transform per layer | 2,812 | 0.91 / 0.14 | 13.1 |
| A transform per head, bit-packed on the card | 5,017 / 6,329 | 0.16 / 0.32 | 1.5 |
| Both in turn, with the second form on the card | 3,555 / 7,021, and 10,576 for a block in both forms | 0.16 / 0.35, and 0.9 for a block without the second form | 14.6 |

We did not build the two stages into the node. The format below has fewer bytes on the link than they do, under half their bytes on the card, a third of their writes,
and no longer restore, so no workload could prefer them. Three observations led to it:

1. **The error metric is block-diagonal by head,** so a 64 x 64 transform per head already makes all errors equally costly. The dense transform only removed
   correlation, which a predictor can do as well, from earlier heads of the same layer.
2. **A bad prediction costs bits, not accuracy.** So the predictor can have 8-bit inputs, 16-bit sums that wrap, and only some of its blocks. AVX2 then does 64 products per cycle.
3. **State is now rounded in slices of 16 tokens.** With one SIMD lane per token, rANS, RoPE and the Hadamard transform need no shuffles.

We first planned two lossless encodings of the same per-head codes, which convert into each other. Counting cycles showed that the link's encoding alone might be fast enough.

## The predictor's density

A group of 16 channels selects blocks greedily, while one saves `MIN_BLOCK_BITS`. These runs used recorded state, with 2,048 tokens held out. Decoding excludes the cache's writer.

| Bits per block | Million products | Bytes: fitted / held out | Decoding, least of 15 runs / median (µs per token) |
| --- | --- | --- | --- |
| No predictor | 0 | 4,567 / 4,708 | 24 / 31 |
| 0.9 | 0.7 | 3,859 / 4,098 | 20 / 27 |
| 0.6 | 1.6 | 3,511 / 3,808 | 26 / 28 |
| **0.45** | 2.9 | 3,172 / 3,526 | 33 / 52 and 37 / 85 |
| 0.3 | 4.5 | 2,865 / 3,260 | 43 / 56 |
| 0.1 | 6.0 | 2,687 / 3,081 | 47 / 63 |
| The old format | 8.7 | 2,673 / 2,789 | 111 / 129 |

The roofline at 0.45 is 45,000 cycles for the predictor and 23,000 for the transform, or 26 µs at 2.6 GHz, before entropy decoding. By CPU samples, the predictor has 45 % of the time,
the transform and the element-wise steps 32 %, and rANS 22 %.

| Other option | Result | Kept |
| --- | --- | --- |
| Blocks of 4 x 4 or 8 x 8 | At most 8 % fewer products for the same entropy. We had expected fine sparsity to matter | No |
| Inputs from two or three earlier layers | No gain below 5 million products; 11 and 14 % fewer bytes at 10 and 12 million | No |
| Rounding that leans toward 0 | 165 bytes less for 8.6 % more distortion, which is worth 80 | Yes |
| An rANS encoder that divides in `f32` | 33 instead of 49 µs per token | Yes |
| The portable predictor on ARM | The compiler's code had more moves and additions than products, so NEON and SDOT have intrinsics | No |
| Converting old files to the new format at load | Not built: they lack the covariances. Their decoder stays in `src/dense`, which can go once nobody has such a file | No |

## Calibration

`crates/kvmesh-calibration` describes the steps. Libraries for linear algebra select kernels at run time, which had changed the study's layer weights by 17 %, so the few routines are our own.

The table has the KL divergence from uncoded state on four tuning cases, with SmolLM2-135M. Each row adds to the one before.

| Version | Bytes, English | English | Code | Dutch | Tool list |
| --- | --- | --- | --- | --- | --- |
| The control: state times 1.001 | | 0.0054 | 0.0062 | 0.0086 | 0.0050 |
| The old file, from gradients | 2,828 | 0.0100 | 0.0105 | 0.0147 | 0.0089 |
| The study's statistics | 3,323 | 0.0106 | 0.0125 | 0.0155 | 0.0112 |
| Our first port: more and shorter texts, all at temperature 1 | 3,033 | 0.0128 | 0.0136 | 0.0160 | 0.0187 |
| Half of the texts at 0.7, six probes with more noise in all tokens, and no smoothing of peaks | 3,244 | 0.0114 | 0.0114 | 0.0153 | 0.0086 |
| **A metric without the query's own slice, and an estimated divergence of 0.0025 instead of 0.003** | 3,309 | 0.0095 | 0.0100 | 0.0132 | 0.0088 |

The changes within a row were not measured separately. The first port gave layers 11 to 13 a third to a seventh of their Fisher weight; we suspect that a small model's text at temperature 1 hardly depends
on its context. The last row is further from the Fisher matrices than the one before, and better: they were computed with a token's neighbors rounded too.

With 0.0025, granite had 4,765 bytes and a divergence of 0.0235 on the tool list (control: 0.0096). The command therefore refines the step until its own check is within 0.004 of the control. That took granite from 0.0025 to 0.0015.

On four shared cores with VNNI, SmolLM2-135M took 171 s (6.6 CPU-minutes), and granite's Q8_0 file 295 s (14.4). Larger models and AVX2 were not timed.
Generating the text takes about a third of that, one token at a time, so a model of a billion weights will probably exceed ten minutes.

Tests store the digests of three generated models' calibrations, and of a fit to synthetic state with its records. The latter was equal with 1 and 3 threads, and under QEMU as a Cortex-A53 and a Cortex-A76.
The calibration of a trained model was not repeated with another instruction set.

## Restoring

`kvmesh-lab calibrate`, with AVX2, at a load average of about 80. A box reads the next block while it decodes one, so the card adds only the first block's read: 0.04 s, or 0.07 s for granite.
Verifying and decrypting a block are not included.

| Model | Bytes per token | Import on the box (ms per token) | The card's read (ms per token) |
| --- | --- | --- | --- |
| SmolLM2-135M | 3,301 | 0.29 and 0.34 | 0.17 |
| granite-4.0-350m, Q5_0 | 5,427 | 0.38 and 0.40 | 0.27 |

The simulator, with 600 boxes, the airtime budget, 101 tokens/s and one seed each. Only the two codec figures of the profile differ. `faults-default-cache` was not compared.

| Excess TTFT, p95 / p99 (s) | `default-cache` | `peak`, with 48 MB |
| --- | --- | --- |
| The old format: 2,833 bytes, 0.88 ms | 1.30 / 1.55 | 4.13 / 5.72 |
| The new one: 3,400 bytes, 0.30 ms | 0.54 / 0.68 | 4.82 / 5.94 |

**With a small cache, the larger state costs more than the faster restore gains.** A denser predictor would suit such boxes.

## Quality

`python3 -m bench measure state-quality --recall-cases 120`, on the held-out set, which chose nothing here. The samples are the cases that had finished at a fixed time, in their fixed order.
The control is in parentheses, and recall is that of uncoded state.

| SmolLM2-135M | Bytes per token | KL | Highest KL | Facts | Recall (%) | Change (points) |
| --- | --- | --- | --- | --- | --- | --- |
| English | 3,384 | 0.0107 (0.0057) | 0.0133 (0.0066) | | | |
| Code | 3,447 | 0.0099 (0.0055) | | | | |
| Other Latin scripts | 3,451 | 0.0105 (0.0071) | 0.0127 (0.0076) | | | |
| Non-Latin scripts | 3,581 | 0.0085 (0.0054) | 0.0099 (0.0059) | | | |
| Facts | 3,300 | 0.0065 (0.0037) | | 2,208 | 67.3 | **-1.4 ± 1.0** (+0.2 ± 1.1) |
| Tools | 2,993 | 0.0083 (0.0055) | | 2,392 | 27.4 | -0.3 ± 1.0 (-0.3 ± 0.9) |

| granite-4.0-350m, Q5_0, with the Q8_0 file's calibration | Bytes per token | KL | Highest KL | Facts | Recall (%) | Change (points) |
| --- | --- | --- | --- | --- | --- | --- |
| English | 5,693 | 0.0688 (0.0527) | 0.1752 (0.1349) | | | |
| Code | 5,661 | 0.0087 (0.0062) | | | | |
| Other Latin scripts | 5,694 | 0.0147 (0.0115) | 0.0222 (0.0171) | | | |
| Non-Latin scripts | 5,717 | 0.0115 (0.0089) | 0.0141 (0.0115) | | | |
| Facts | 5,644 | 0.0065 (0.0047) | | 1,056 | 93.6 | +0.6 ± 1.1 (+0.4 ± 0.8) |
| Tools | 5,486 | 0.0183 (0.0140) | | 1,144 | 84.8 | -0.3 ± 1.5 (-2.1 ± 1.3) |

**SmolLM2-135M misses the aim for facts:** the interval excludes 0. With coded state it recalls 65.9 % of them and 27.1 % of the tools. [The old engine and format](state-codec.md#quality) had 67.1 and 27.4 %, on
more cases of the same series. The intervals may be too narrow, since that of granite's control excludes 0 too, but we count it as a loss. The calibration's probes quote text, and none asks for a fact;
[a later entry](recall.md) found another cause, and changed this calibration.

Two texts exceed the aims for size: Korean has 3,605 bytes with SmolLM2-135M, and the GFDL 6,039 with granite. That license also has granite's highest divergence, with the control too. The other two English texts have 0.011 (0.007 and 0.008).
