# W535: Three boxes that missed the first set became current by themselves

**Found** by an independent test, `quorum/boxes_without_set_are_current`. They answered without a confirmed template, as current, for as long as they were cut off.

**Cause.** Without a set, any three boxes were a read quorum, and a set that arrived later started no read.

**Fix.** Only a read of a named set makes a box current, and the first set starts another; see [the rule](../quorum-evidence.md).

**Cost.** Each box reads once more in the life of a building.

**Tests.** `boxes_that_missed_the_first_set_answer_soon_but_are_current_only_after_reading_it`, `first_request_after_the_first_set_is_current`, and `boxes_that_missed_the_first_set_make_no_reader_current` in the model.
