# L922: A key replacement loses the names of a dead box that was not revoked

**Open.** An independent test found it, and `tests/reproductions/commands/dead_box_name_lost_after_key_change.py` shows it. Line numbers are those of the tested commit.

**Steps:** A box names a text, and fails permanently. The key is replaced without a revocation, as when it is lost.

**Promise:** OP12 and LG24: `former-names/` restores a name. **Got:** a 404, and no box has a file to restore it from, in 2 of 2 runs. The control revokes the box first, and restores the same name.
The text remains only inside `records/former-namings-N`, for 30 days without a restart. By its code, 0.8.0 keeps no copy at all.

**Cause:** `read_kept_names` (crates/kvmesh-net/src/log/names/enrolment.rs:190) exports only the names of authors that are no members. An enrolment cannot know which members will return.

**Remedy:** Once the new mesh is the same building and has a closure, export the copies whose authors have no successor, and delete such a file when its name returns (S921).
