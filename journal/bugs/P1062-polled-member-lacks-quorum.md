# P1062: With sharing off, one badly connected member turns every 404 into a 503

**Open.** An independent test of the fix of [P941](P941-sharing-off-unknown-name-503.md) found it. The old bug was worse, so that fix stays.

**Steps.** Five boxes are the quorum set, and a sixth has sharing off. The member with the lowest ID loses its links to the other members. The sixth box still reaches all five, and gets requests for an unknown name.

**Broken promise.** A current box that reaches a read quorum gives an unknown name a 404. Every request waits 15 s and gets a 503, for as long as the fault lasts. The fix of P941 caused this: the box used to read for itself.

**Cause.** `poll_member` counts any response as a success, whatever its age, so the box keeps polling a member whose reads fail. `CurrencyTracker::poll_read` skips the box's own periodic read while `needs_polls` is true.

**Remedy, not tried.** Poll the next member after two responses in a row without a recent age, and return to an earlier one only if its age is recent.

**Test.** `quorum/polled_member_lacks_quorum`, which is expected to fail.
