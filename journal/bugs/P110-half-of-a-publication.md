# P110: an interrupted publication can end a staging without replacing the text

**Fixed.** The text in effect and the staged text are separate keys, so that staging through an outdated box cannot restore a replaced text. A publication is therefore two entries, and replicas accept each by itself.
In fuzz seed 27, an unconfirmed publication's second entry spread, and the only card with its first one was lost. The old text stayed in effect, and the confirmed staging had ended.

No box inserted a wrong text, and the staged one stayed in the history.

The separate keys have a second effect. In fuzz seed 20131, a staging and two later publications were signed from the same view, while their box was paused. All three were confirmed and stored, and the last publication took effect.
But it had seen no staging to end, so the earlier staged text stayed staged. That was the only failure among seeds 20000 to 20399. Seeds 1410, 1738 and 3159, which had failed before L60's fix, pass; their causes were not traced.

## Fix

- The second entry has a value of its own, `StagingEnd`, and counts only once its publication is stored.
- The publication needs no second entry to end a staging. It ends one that was issued earlier and has no higher version. A staging that has seen it always has a higher version, so a slow clock ends nothing.

The fuzzer compares both texts together again. Seed 27 then still failed: both entries had spread, and only the text was lost. So a box that lacks a publication's text also ignores its second entry.

Rejected: one entry that lists the stagings that it supersedes, because history and rollback read each key's own chain.

## The remainder

A concurrent staging with a higher version, after further unseen edits, stayed staged. An independent test then activated it: `quorum/earlier_staging_survives_publication`.
So a publication or removal now [always signs](../asserted-values.md) the second entry, which the first fix had rejected, except for a template's first version. It doubles a publication's entries, and flags each concurrent staging as a conflict.
The comparison of versions stays for the entries of 0.8.0. The test is `later_edit_ends_any_number_of_concurrent_stagings`.
