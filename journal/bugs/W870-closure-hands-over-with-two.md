# W870: After a closure or revocation by two members of three, one old card hid a confirmed edit

**Found by** an independent test, `quorum/closure_hands_over_with_two`.

**How it showed.** The set is A, B and C. While C is off, a closure or revocation replaces it, and an edit is confirmed. B gets its earlier card, and starts with C while A is off. Both inserted the replaced text as current.

**Cause.** Two of three hand over, and two of three made a reader current, so they shared only one member.

**Fix** (`is_read_conclusive`). A read of a set of three is conclusive with all three, or with two whose logs are **verified**: each includes a conclusive read that began after its box's start. A card can only be restored before a start, so such a member knows each handover that it took part in.

- An inconclusive read waits another 1.3 s for the third member. It then ends the waits, and rollouts and gateways continue. But answers are flagged, no name is absent, and it renews no [age](W403-cut-off-together.md).
- It is repeated after the time since the start, pause or outage, at most 320 s. A peer's age of a later conclusive read also ends that state.
- Boxes of 0.8.0 report no verified log, so their zone behaves as before. Sets of other sizes hand over with a write quorum, and are unaffected.

**The [first attempt](../quorum-evidence.md#only-all-three-make-a-box-current)** always required all three, waited only for the grace period, and also stopped rollouts and gateways. With the expiry of W403, it would have flagged every box 15 minutes after one member had failed.

**Cost.** If one of three members is off and another restarts, that one flags its answers, unknown names get a 503, and the other boxes flag theirs within 15 minutes. Its first request waits about 1.5 s. The third member's return or `quorum update` ends that. In a building of only three boxes that command fails after a power cut, as in 0.8.0, and `revoke` ends it.

**What remains.** A command's read still ends with any two ([W1040](W1040-command-reads-two-of-three.md)). A card that is restored, and verified, between the two acknowledgements of one handover is not covered, and not in the model.

**Tests.** `two_members_of_three_flag_their_text_only_after_one_has_restarted`, and the model's `conclusive_read_survives_a_handover_by_two_and_a_restored_card`, which finds the history if the restored log counts as verified.
