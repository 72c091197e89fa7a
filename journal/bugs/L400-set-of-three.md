# L400: In a set of three, one old card hid a confirmed edit

**Found** by an independent test, `quorum/set_of_three_misses_edit`.

**Cause.** Two of three confirmed, so a write and a read shared one member.

**Fix.** A write needs all three. Two still hand over, and [the rule](../quorum-evidence.md) describes that gap.

**Cost.** While one of three members is off, a change exits with 3 even if other boxes run. `quorum update` or a closure [replaces the member](P874-update-shrinks-set-to-two.md).

**Tests.** `set_of_three_confirms_only_with_all_members_and_two_replace_the_third`, and `set_of_three_survives_a_restored_card` in the model.
The case needs an edit that two of three confirm, so its run is now invalid. `restored_card_in_a_set_of_three_hides_no_confirmed_edit` replaces it.
