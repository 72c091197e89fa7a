# W870: After a closure or revocation by two members of three, one old card hides a confirmed edit

**Open.** An independent test found it, and `tests/reproductions/quorum/closure_hands_over_with_two.py` shows it. Line numbers are those of the tested commit.

- **Kind:** wrong answer. It is what remains of L400, and journal/quorum-evidence.md names it as a limit.
- **Promise:** LG13, and LG3's "even if one member has an old card".
- **Steps:** The set is A, B and C. While C is off, the operator runs `invite --close`, or revokes C, and then confirms an edit. B gets its earlier card, and starts with C and two other boxes, while A is off.
- **Expected:** the new text, or `is_template_current: false`.
- **Got:** B and C insert the replaced text as current after 0.2 s. Neither command mentions the risk.
- **Repeated:** 3 of 3 runs with the closure, and 2 of 2 with the revocation. In both controls B keeps its card, and no answer is current.
- **Cause:** two of three hand over (crates/kvmesh-log/src/quorum/tracker.rs:124), and two of three also make a reader current. The journal says that only `quorum update` and a closure take this risk, but a revocation does too.
- **Remedy:** let a read of two of three end waits and permit a handover, but make no box current. While one of three is off, a started box then flags its answers, and unknown names get a 503.
