# L873: A computer that was used before a recovery confirms an edit on revoked boxes without a notice

**Open.** An independent test found it, and `tests/reproductions/quorum/known_computer_confirms_on_revoked_boxes.py` shows it. Line numbers are those of the tested commit.

- **Kind:** loss. It is L26 on a computer that its mitigation omits.
- **Promise:** LG1, LG5 and LG6.
- **Steps:** Those of revoked_boxes_confirm_edit, but the second computer has published once before the recovery.
- **Expected:** a refusal, a warning, or an edit that reaches the members.
- **Got:** exit status 0 and no notice. 65 s after the reconnection, all members insert the old text as current.
- **Repeated:** 3 of 3 runs. In the control the computer has only the key, and prints the notice.
- **Cause:** the notice depends on `known_members.is_none()` (`check_members`, crates/kvmesh/src/operator/session.rs), and an outdated member list passes every check.
- **Remedy:** no command can detect this, but the edit need not be lost. It has the operator's signature, so a member could accept it and its text from a revoked box, without sending anything back.
