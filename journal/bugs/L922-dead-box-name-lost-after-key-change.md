# L922: A key replacement lost the names of a dead box that was not revoked

**Found** by an independent test, `commands/dead_box_name_lost_after_key_change`. The name got a 404, and no box had a file in `former-names/` to restore it from.

**Cause.** An enrolment exports only the names of authors that have left, because it cannot know which members will return. The other texts stayed in `records/`, and were deleted after 30 days.

**Fix.** Once the new mesh has a closure, each box exports the copies whose authors have no successor in it (`names/copies.rs`). Before it deletes its copies, it exports all that are left, because an author can fail after its enrolment.
The common boxes must be most of either mesh, so a box that has moved to another building exports nothing. When an author signs or withdraws the name, its file is deleted with the copy ([S921](S921-withdrawn-text-stays-after-key-change.md)).

**Rejected.** Exporting every name at the enrolment would write up to 8 MiB in thousands of synced files before the box starts, and leave them permanently on a box that has moved.

**Cost.** One file on every box for each such name, written again at each start during the 30 days. A file stays if another box restores its name.

**Test.** `name_of_a_box_that_misses_the_closure_is_exported_until_it_returns`.
