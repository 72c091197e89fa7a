# P960: A rollout that repeats the boxes' state format ignores `--wave-time`

**Open.** An independent test found it, and `tests/reproductions/rollouts/same_format_skips_wave_time.py` shows it. Line numbers are those of the tested commit.

**Steps.** Eight boxes use the default format. Run `kvmesh rollout config model.context_tokens=2048 model.state_format=coded --wave-time 600`.

**Got.** All eight restart within 3 to 4 s, as with 0.8.0. Without `model.state_format`, the later wave waits.

**Promise.** RO1, and the option's help: "The least time between two waves".

**Cause.** `changes_fingerprint` in `Waves::new` (crates/kvmesh-log/src/rollouts/waves.rs) compares only the targets. Every member already has the first wave's fingerprint, so `is_wave_over` holds, and `compute_delay` (line 265) returns zero. The fix of P883 added that branch, and so undoes P608's for this case.

**Remedy.** Skip the delay only if fewer than 90 % of the members had the fingerprint when the rollout began, or save the elapsed delay across restarts.
