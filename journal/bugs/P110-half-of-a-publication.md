# P110: an interrupted publication can end a staging without replacing the text

**Open.** The text in effect and the staged text are separate keys, so that staging through an outdated box cannot restore a replaced text. A publication is therefore two entries, and replicas accept each by itself.
In fuzz seed 27, an unconfirmed publication's second entry spread, and the only card with its first one was lost. The old text stayed in effect, and the confirmed staging had ended.

No box inserts a wrong text, and the staged one stays in the history. The fuzzer's checker now accepts the two texts separately (`e93b137c`), which hides this case, so `templates/tests.rs` has the expected failure.

Not tried: let the end of a staging name the entry that it accompanies, and count only together with it. The checker should then compare both texts together again.
