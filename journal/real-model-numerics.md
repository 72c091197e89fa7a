# Bit-identical state from llama.cpp

**Problem.** llama.cpp picks kernels by batch size, so a resumed prefill gives other logits than a cold one.
llama-server's warm answer differed from its cold one in every round of our benchmark. We need identical results
at any split, and a cold prompt within 10 % of llama-server.

All figures: SmolLM2-135M Q8_0, one thread, about 1,200 tokens, on a heavily loaded VM.

## Attention settings

| Setting | Prefill tokens/s | 20 warm tokens | Decode tokens/s | Bytes per token | Invariant |
| --- | --- | --- | --- | --- | --- |
| Flash, q8_0, batch 64 | 99, 96 | 0.35, 0.28 s | 51, 49 | 12,240 | Always |
| Plain, f16, batch 64 | 200, 147 | 0.14, 0.15 s | 61, 40 | 23,040 | Except 1-token batches |
| Flash, f16, batch 64 | 188, 216 | 0.24, 0.22 s | 36, 34 | 23,040 | Only batches of 64 or more |
| Flash, f16, batch 512 (llama-server) | 226, 223 | 0.22, 0.28 s | 29, 28 | 23,040 | No |

The first version used the first row, the only one that is invariant as it stands. It takes twice as long as
llama-server on a cold prompt.

Flash f16 with fixed 64-token boundaries would be close to llama-server. It was rejected without being built: a warm
prompt recomputes up to 63 tokens, it decodes more slowly, and its decode kernel splits the keys by thread count.

Plain f16 needs no fixed boundaries. Only very short batches take another kernel, so they are padded to 8 with
tokens that are removed afterwards. Generation is not padded, so generated state is not reusable; the session
refuses to export or extend it. This is the default. q8_0 stays behind `model.state_format`, because it halves
flash and airtime: on a new box at 8 Mbps it fetched twice the tokens and about matched f16.

Batch size, interleaved, two runs: 32: 149 and 172 tokens/s; 64: 161, 182; 128: 169, 205; 256: 174, 210. With 64,
cold prompts were 14 to 18 % slower than llama-server in three rounds. We use 128. Plain attention computes masked
positions up to the next multiple of 256, which flash attention skips; that is probably the remaining gap.

## Measuring a 10 % difference on a loaded machine

Alternating wall times put a cold prompt 18 % and 5 % above llama-server. CPU time alone was no better: the same
prefill took 5.4 to 7.6 s, because other jobs share the core's sibling and its caches. The VM has no cycle
counters, and an instruction count with Cachegrind was stopped after 40 minutes. Running the candidates at once on one core gives them the same noise. CPU seconds of a bare prefill:

| Setting | Round 1 | 2 | 3 | Against the first row |
| --- | --- | --- | --- | --- |
| Flash, batch 512 (llama-server) | 5.78 | 6.38 | 5.95 | |
| Plain, batch 64 | 6.40 | 7.06 | 6.02 | +7.6 % |
| Plain, batch 128 (ours) | 6.15 | 6.74 | 5.94 | +4.0 % |
| Plain, batch 256 | 6.02 | 6.72 | 5.88 | +2.8 % |

A whole box needs 6.8 % more (5.3 to 9.2 %, ten rounds), so the target was already met, and nothing was changed.
Batches of 256 would gain 1 % and change the fingerprint, which would void every stored block. The baseline is
the library, not llama-server itself, whose source was not available for this run; that only favors the baseline.

## Wrong guesses and failures

- **The baseline.** conda-forge's llama-server (MKL) took 10.3 s cold and decoded 6 tokens/s, and we beat it by
  30 %. A build from source takes about 5 s. The docs use the stronger one.
- **Importing slice by slice** took 248 ms for 1,200 tokens: f16 values are transposed, so each 16-token slice is
  5,760 small copies. Joining a block's slices first brought the median under 100 ms.
- **Clearing the cache between prompts does not remove an imported NaN.** A test showed that it survives a partial
  truncation, because plain attention multiplies unused cells by 0. Imports now reject non-finite values.
- **The 50-prompt test was nearly vacuous at first:** many answers were "Yes.". It now asserts that most differ.
- **llama.cpp's threads spin.** Parallel tests did not finish in 100 s on two cores, so they are serialized. For the
  same reason the probe does not vary the thread count; the fingerprint would show such a dependence.
- **RSS** was 414 MB when one prompt filled a 4,096-token f16 context; see [export-memory.md](export-memory.md).

## Smaller decisions

- Slices have their own 12-byte header. llama.cpp accepts wrong positions and cell counts, so its header is rebuilt
  locally instead of being validated. This also lets the probe reach position 576 by importing copies of a slice.
- No mmap: overwriting the file would change the weights under the old fingerprint.
- llguidance instead of llama.cpp's grammars, whose schema converter needs the `common` library, a longer C++ build.

## Both runs of the comparison with llama-server

Median (range) of five rounds each, with 0.1.0. The manual has the setup and the medians.

| Figure | Run | llama-server | kvmesh `f16` (default) | kvmesh `q8_0` |
| --- | --- | --- | --- | --- |
| TTFT, cold (s) | 1 | 5.30 (4.69 to 6.26) | 6.24 (4.95 to 6.90) | 10.20 (9.06 to 12.41) |
| | 2 | 5.75 (5.32 to 6.45) | 6.04 (5.94 to 8.43) | 12.22 (10.59 to 14.33) |
| TTFT, warm (s) | 1 | 0.18 (0.17 to 0.22) | 0.13 (0.12 to 0.22) | 0.24 (0.22 to 0.38) |
| | 2 | 0.19 (0.18 to 0.33) | 0.15 (0.14 to 0.19) | 0.42 (0.23 to 0.55) |
| TTFT, after a restart (s) | 1 | 4.72 (4.43 to 4.90) | 0.27 (0.19 to 0.68) | 0.51 (0.38 to 0.59) |
| | 2 | 6.59 (4.57 to 9.05) | 0.28 (0.22 to 0.36) | 0.61 (0.40 to 0.80) |
| TTFT, new box (s) | 1 |  | 5.79 (5.06 to 8.40) | 6.15 (5.78 to 7.78) |
| | 2 |  | 6.98 (6.47 to 10.52) | 6.95 (6.51 to 9.77) |
| Fetched tokens | 1 |  | 191 (159 to 271) | 367 (351 to 463) |
| | 2 |  | 223 (207 to 335) | 415 (399 to 559) |
| Request to restored state (ms) | 1 |  | 66 (44 to 148) | 44 (38 to 54) |
| | 2 |  | 80 (58 to 172) | 69 (44 to 109) |
| Prefill (tokens/s) | 1 | 230 (195 to 261) | 196 (177 to 247) | 120 (98 to 135) |
| | 2 | 213 (189 to 230) | 202 (145 to 206) | 100 (85 to 115) |
| Decode (tokens/s) | 1 | 42 (30 to 47) | 48 (26 to 60) | 45 (26 to 51) |
| | 2 | 30 (15 to 36) | 40 (12 to 57) | 27 (12 to 46) |
| Peak RSS (MB) | 1 | 296 (295 to 296) | 324 (320 to 331) | 254 (252 to 264) |
| | 2 | 296 (295 to 296) | 324 (321 to 336) | 254 (252 to 259) |
| Equals the cold answer | 1 | 0 of 10 | 15 of 15 | 15 of 15 |
| | 2 | 0 of 10 | 15 of 15 | 15 of 15 |
