# The checker excused a summary to a revoked box whenever any member was down

**Found by** a model that tested the checks of 0.6.0.

**How it showed.** One stopped member anywhere disabled `revoked_contact_after_start` for summaries. One uninformed member, even across a partition, disabled it entirely.

**Cause.** The exemptions were wider than the threat model's cases.

**Fix.** Since [S27](S27-summary-to-revoked-box.md), summaries have no exemption. The check of a restarted box ends only once it is connected to another member that lacks the revocation.
Contacts are observed at their receivers, so a packet may still arrive 10 s after its sender learned of the revocation, which is the checker's bound on a packet's delay.

**Test.** `summary_after_a_start_is_excused_only_by_a_reachable_uninformed_member` injects a violation that both former exemptions covered.
