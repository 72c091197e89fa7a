# The codec's speed

**Problem.** With 0.5.0, decoding took 4.7 to 6.7 % of a prefill, against an aim of 4 %. A new box needed 5.7 s for a
1,200-token template at 8 Mbps, against an aim of 5 s. Stored blocks had to stay valid, so only exact changes were allowed.
Records, decoded values and the fingerprint are unchanged.

All timings are from shared AMD EPYC VMs, with AVX2 in both the codec and the prefill. None is from ARM or a quiet machine.

## The roofline

For SmolLM2-135M, per token, at the measured 2.6 GHz:

| Step | Work | Limit per cycle | Time (µs) |
| --- | --- | --- | --- |
| Predictor | 4.28 million products of 16 and 8 bits | 32; a loop without loads reached 27 | 51 |
| Synthesis | 4.42 million products of 8 bits | 64 | 27 |
| Entropy decoding | 11,520 symbols | 1/3, a guess | 13 |

That is 91 µs, or 2.1 % of a prefill of 4.3 ms. An import takes about 160 µs, of which the two products' inner loops are
over half. Under 2 % needs fewer products, and thus another format.

## Each change

The decoder's figures are CPU times of two builds that shared one core, so both had the same load.

| Change | Result | Kept |
| --- | --- | --- |
| Convert a panel of weights once per task, prefetch the next, use two panels in the narrow kernel, compile the element-wise loops for AVX2, and refill ANS states after each pass | Together 28 % less for the decoder. Not measured separately | Yes |
| Decode into reused buffers in llama.cpp's format, with RoPE for 6 layers at once | An import's work outside the decoder fell from about 30 to 11 % | Yes |
| Tasks of 64 instead of 32 tokens | 6 % less. 128 and 256 gain nothing | Yes |
| Look up a symbol from every eighth quantile, so a table's index has 512 bytes | 5 % less. We had blamed the instruction count, but the lookups missed the L1 cache | Yes |
| Also advance the ANS states with AVX2 | A further 1.4 %, for unsafe code and a second implementation | No |
| List the states to refill in an array instead of a bit mask | 4.2 ns per symbol, little better than before | No |
| Unroll the kernels by 8 pairs | No gain: the compiler reordered the sums and spilled them | No |
| SDOT on ARM | Per 1,024 products, 48 instead of 78 instructions in the wide kernel, and 23 in the narrow one. Not timed. Under QEMU, it and NEON decode 1,024 real tokens to the values of x86-64 | Yes |
| AVX-512 or VNNI | Not built. Boxes are ARM, and a profile would compare those kernels with an AVX2 prefill | No |
| One level of Strassen's algorithm | Not built. At most 12.5 % of the predictor, or 4 % of an import | No |

The ANS decoder is now our own, because constriction's branches on every refill. constriction still encodes, and a test
checks one against the other. The AVX2 loops are fragile: a chain of `zip` calls in place of an index cost 10 to 20 %.

## Measuring

`calibrate` took each operation's shortest time. That favors an import of 40 ms over a prefill of 1 s: one build had 3.1 to 3.9 %
by minimums and 3.7 to 4.3 % by medians. It now takes the median of each round's ratio. With one thread, pin it with
`taskset`: two identical `f16` engines on different busy cores differed by 20 %.

| Relative to an `f16` prefill, each run | Added prefill time (%) | Import (%) |
| --- | --- | --- |
| 135M, 4 threads | 7.1, 6.2, 6.0 | 3.72, 3.72, 3.59 |
| 135M, 1 thread, pinned | 5.9, 9.3, 8.0 | 3.89, 3.95, 3.75 |
| 360M, 4 threads | 7.0, 7.0, 6.0 | 3.63, 3.71, 3.69 |
| 360M, 1 thread, pinned | 4.2, 5.2 | 3.66, 3.60 |
| 0.5.0, 135M, 1 thread, pinned, by minimums, alternately with the second row | 8.0, 6.3, -5.1 | 5.39, 5.44, 4.59 |
| Before the smaller tables, 135M, 1 thread, not pinned | 8.5, 15.5, 14.9 | 3.95, 3.96, 4.25 |
| The same, at a load average of 50 to 80 on 32 cores | 14.9, 7.7, 17.6 | 4.21, 4.69, 4.33 |

The margin is small, and one pinned run exceeds 8 %. Within one process, where the load affects both alike, the codec's functions had 4.5 to
5.6 % of the CPU samples of the rest of a prefill (three runs per model). The committed profile is a run with
4 threads before the smaller tables: 6.2 % and 3.75 %.

## The encoder's roofline

For SmolLM2-135M with one thread, per token, by CPU samples of a run whose `f16` prefill took 5.3 ms:

| Step | Roofline (µs) | Measured (µs) |
| --- | --- | --- |
| Inner loops of the predictor and the analysis | 104 | 141 |
| Synthesis | 27 | 32 |
| Entropy encoding | 13, a guess | 61, nearly half of it at a 64-bit division |
| Conversions and element-wise steps | | 42 |

That is 5.2 % of the prefill, against a roofline of 2.7 %. The products run at three quarters of their limit. We changed nothing:

| Option, not built | Expected result |
| --- | --- |
| Our own ANS encoder, with reciprocals | 0.6 points less, but constriction would remain only in a test |
| Winograd's inner product | Half the multiplications, but as many vector instructions |
| Keeping the encoder's buffers between batches | About 0.25 points less in page faults, for 3 MB |

The same code, measured again on four reserved vCPUs of a machine at a load average of 22 to 44:

| Relative to an `f16` prefill, each run | Added prefill time (%) | Import (%) |
| --- | --- | --- |
| 135M, 1 thread, pinned. The first run had 3 rounds, the others 11; the second shared its core for a while | 2.2, 7.3, 7.8, 5.9 | 3.73, 4.12, 4.11, 3.72 |
| 135M, 4 threads | 9.5, 6.8 | 3.62, 3.43 |
| 360M, 4 threads | 7.1 | 3.66 |
| 360M, 1 thread, pinned. Later, at `f12f75b`, with a [repeated calibration](state-codec.md#repeating-the-calibration), 5 rounds and a load average of 27 to 28 | 5.7, 2.8 | 3.68, 3.49 |

**The median of all runs is about 7 %, but single runs still exceed 8 % for a prefill and 4 % for an import.** SmolLM2-360M has the finer calibration here.
We did not find out why wall time shows about 2 points more than the codec's own samples.

## A new box

`bench/machines_new_box.py` on three machines: three holders, and a new box whose link is capped at 8 Mbps with 4 ms of delay.
All run the real model, slowed to the profile, or to 43 tokens/s with 0.4.0. Replication is off, because an idle
new box otherwise copies the template first. Each build alternated with 0.4.0, and all answers were equal.

| Build | TTFT (s) | Fetched tokens |
| --- | --- | --- |
| 0.4.0 (`c481463`) | 15.06, 15.05, 15.05 and 15.05, 15.07, 15.06 | 578 |
| The faster decoder | 5.44, 5.52, 5.52 | 1,042 |
| **Also measuring an import at load time** | 4.58, 4.57, 4.58 | 1,079 to 1,081 |

We expected the decoder to suffice. But a box took imports to be free until its first one, so its first fetch
[deferred no slices](fetch-cost-model.md), and the link was idle during the import. Of the remaining 4.6 s, the link needs about
3.3 s and the question 0.45 s.
