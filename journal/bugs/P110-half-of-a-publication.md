# P110: an interrupted publication can end a staging without replacing the text

**Open.** The text in effect and the staged text are separate keys, so that staging through an outdated box cannot restore a replaced text. A publication is therefore two entries, and replicas accept each by itself.
In fuzz seed 27, an unconfirmed publication's second entry spread, and the only card with its first one was lost. The old text stayed in effect, and the confirmed staging had ended.

No box inserts a wrong text, and the staged one stays in the history. The fuzzer's checker now accepts the two texts separately (`e93b137c`), which hides this case, so `templates/tests.rs` has the expected failure.

Not tried: let the end of a staging name the entry that it accompanies, and count only together with it. The checker should then compare both texts together again.

The separate keys have a second effect. In fuzz seed 20131, a staging and two later publications were signed from the same view, while their box was paused. All three were confirmed and stored, and the last publication took effect.
But it had seen no staging to end, so the earlier staged text stayed staged. That was the only failure among seeds 20000 to 20399. Seeds 1410, 1738 and 3159, which had failed before L60's fix, pass; their causes were not traced.
