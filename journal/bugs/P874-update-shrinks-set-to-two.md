# P874: `quorum update` shrinks a set of three to two while a third box runs

**Open.** An independent test found it, and `tests/reproductions/quorum/update_shrinks_set_to_two.py` shows it. Line numbers are those of the tested commit.

- **Kind:** availability. The fix of L400 has caused it; L400 was worse.
- **Promise:** LG9, every change fills the quorum and replaces dead members; the changelog's "replaces it by another box".
- **Steps:** The set is A, B and C, and D has joined with an invitation that is still open. While C is off, an edit exits with 3, and advises `quorum update`, which the operator runs. C returns, B stops, and A restarts.
- **Expected:** a set of three, and a current answer at once.
- **Got:** the set is A and B. With three of four boxes running, A's request waits 60 s and is not current. If B is gone for good, only `quorum recover` helps.
- **Repeated:** 2 of 2 runs. 0.8.0 names A, B and D, and answers as current in 0.2 s. So does the control, which closes the invitation instead.
- **Cause:** `can_unconfirmed_block` (crates/kvmesh-log/src/quorum/selection.rs:54) uses the write size, which is now 3 of 3, so it drops D. Line 41 then drops C.
- **Remedy:** seating D would let an outsider block a write (LG11). So say in the error and in the command's output that closing D's invitation gives a set of three.
