# P883: A box that restarted more often than `--wave-time` never caught up

**Found by** an independent test (`rollouts/restarting_box_never_catches_up`). With `--wave-time 40`, a late box kept its old model in four runs of 30 s after all others had switched. Release 0.8.0 switched it at once.

**Cause.** The fix of P608 makes a late box wait for each wave before its own, and each start begins that delay again.

**Fix.** A late box does not wait once most boxes of its own and the later waves have the new fingerprint.

**Cost.** Where most of those boxes had the model before, the others skip `--wave-time` too. The delay still begins again at each start in a rollout that keeps the fingerprint, as in 0.8.0, and if the last wave has at most two boxes. A first version missed the last box in the order, and failed one of three runs.

**Tests.** `late_box_ignores_the_wave_time_once_most_of_the_remaining_waves_have_switched`.
