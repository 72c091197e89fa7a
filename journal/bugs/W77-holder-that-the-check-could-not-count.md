# W77: A restarted box inserted a replaced text if a holder was unlisted or had an old card

**Found by** a model, on real processes of 0.7.0.

**How it showed.** Boxes that had missed a join and an edit inserted the replaced text after 1.7 s, while the three holders booted 25 s late. So did boxes beside one holder with a restored card.

**Cause.** Any three boxes could confirm an edit, so the check waited if and only if three listed members were silent. A holder that the box did not list, or that responded from an old card, made that count two.

**Fix.** [A quorum read](../quorum-reads.md). The set is explicit and in the log, so it does not depend on the member list. A write intersects every read in two members, so one old card hides nothing, and a blank card does not vote.

**Rejected on paper.** Waiting for two silent members instead of three, which makes [H40](H40-wait-for-boxes-that-stay-off.md) more frequent, and fails with two unlisted holders.

**Tests.** The original scripts confirm an edit with three of five or six boxes, which is now refused. `boxes_that_missed_a_join_and_an_edit_wait_for_the_holders` and `holder_with_a_restored_card_does_not_end_the_wait` repeat them with a write quorum.
