# L43: A second enrolment during a key replacement left a name a 404

**Found** by a model that tested the fix of [L31](L31-names-after-key-replacement.md).

**Causes.** The box's first new ID was still a member and had the author's former ID, so the box took it for another copy of its card. Each further ID also counted against the majority that identifies the building.

**Fix.** A box's own earlier ID keeps a name private only if its records show the withdrawal. A box with several IDs counts once.

**Test.** `name_returns_although_boxes_enrol_twice_during_a_key_replacement` failed without the fix.

**Limit, since [fixed](../names-across-key-replacement.md).** If two copies of one card enrolled, the second needed `template name` (`second_copy_of_a_card_offers_the_names_that_the_first_has_not_withdrawn`).
