# L60: A box that had never joined confirmed a revocation with one copy

**Found by** the fuzzer, in seed 1840, before any release had it.

**Cause.** A box that lists no other member but has revocations may be the last of its mesh, and then confirms alone. 0.7.0 read before it stored a command's revocation. A revocation by ID is now signed without a read, so the revocation itself made the new box look like the last.

**Fix.** A box whose join is pending and whose log is empty needs a second box. The last box of a mesh has at least its quorum set in the log.

**Test.** `box_that_has_never_joined_confirms_no_revocation_alone`. Seed 1410, in which such a box passed a command's read alone, probably has the same cause.
