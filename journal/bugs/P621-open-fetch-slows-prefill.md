# P621: A fetch that finds nothing makes a real model's prefill a third slower

**Open.** An independent test found it, and `tests/reproductions/scheduling/open_fetch_slows_prefill.py` shows it. Line numbers are those of the tested commit.

- **Kind:** other promise. Plain use with the default model and four threads, no fault. The answer is right.
- **Promise:** AN6, promise 2 of docs/guarantees.md: "a prompt is at most 0.5 s slower than with a local cache alone". docs/architecture.md: "a failed fetch costs almost no time".
- **Steps:** Send a new marked text of 6,000 tokens to an enrolled box, and the same request to a box without a mesh. No box can supply the state, as at any first use, or while the holders are off.
- **Expected:** At most 0.5 s of difference. The control, which does not mark the text, has none.
- **Got:** 5.5 to 6.0 s against 4.0 to 4.8 s with the neighbors off, and 6.7 to 7.2 s against 4.8 to 5.1 s with them running (`--neighbors`). The engine's threads take 22 instead of 15 to 17 CPU seconds.
  The cost is proportional. With AVX2 it was 22 to 29 % at 5,000 tokens, and 6 to 42 % at 1,200, so the house text's 28 s on a box would grow by several seconds (not measured on ARM).
- **Runs:** 3 of 3, one of them with `--neighbors`. The control passed 2 of 2.
- **Cause:** While the fetch's buffer is open, `compute_step` (crates/kvmesh-node/src/prompt/prefill.rs:450) computes `prefill_step_tokens` at a time. That is llama.cpp's `ALIGNED_BATCH_TOKENS`, 32, also on kvmesh's backend (crates/kvmesh-llama/src/lib.rs:266), whose batches otherwise have 128 tokens.
  `run_rounds` (prompt/fetch.rs:147) keeps the buffer open until fewer than 256 shared tokens are left, even if no holder is known.
  The stand-in and the engine profiles have one rate for every batch size, so the checker of the 0.5 s bound cannot see this.
- **Elsewhere:** The computed front of every successful fetch has the same steps, and the fetch plan uses a rate that mixes both batch sizes (read, not run).
- **Remedy:** Use short steps only while a transfer is delivering slices. An arriving slice could also interrupt a longer step.
