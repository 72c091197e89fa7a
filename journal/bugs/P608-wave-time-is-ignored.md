# P608: `--wave-time` was ignored if some boxes had the model already

**Found by** an independent test (`rollouts/wave_time_ignored`). 15 boxes switched within 35 s instead of an hour.

**Cause.** A box skipped its delay whenever more members had the fingerprint than preceded it, and its switch made that true for the next. Also, delays ran during a download, so downloads that ended together merged the waves.

**Fix.** A box decides once, when it has the files, whether it has missed its turn. The first version missed a box that was off together with the first wave, so it also counts as late if 90 % of the members had the new fingerprint by then. Even then it waits `--wave-time` for each wave before its own. Delays begin when the box has the files.

**Cost.** A late box waits again, and a box whose download ends after the first wave, but before its turn, switches later by that difference.

**Tests.** `boxes_that_have_the_model_already_shorten_no_wave` and `downloads_that_end_late_do_not_merge_the_waves`.
