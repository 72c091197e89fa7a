# P874: `quorum update` shrinks a set of three to two while a third box runs

**Found** by an independent test, `quorum/update_shrinks_set_to_two`. The fix of [L400](L400-set-of-three.md) has caused it.

**Cause.** A write in a set of three needs every member, so `select_members` omits a spare box whose invitation is open. It then drops the silent member too.

**Still open.** Seating the spare would let the holder of an invitation block every write, and keeping the silent member would confirm no change. So the set still shrinks.
The error that advises `quorum update` now says to close the spare's invitation first, which gives a set of three. The `quorum` commands repeat that below a set of one or two.

**Tests.** `set_of_two_advises_the_closure_that_would_fill_it` checks the advice. The case still shows the bug.
