# X6: Dropping a neighbor canceled its deadline, and no checker asked for advertised blocks

A model found both by reading the catalog checks. [P1](P1-activated-template-not-served.md#the-check-x6) has the second.

A deadline counted only while both boxes listed each other, and began again with each link. A box that dropped every neighbor whose update was late would have passed. In the lab and in the audit:

- A holder that drops a neighbor owes it the summary until that one drops the holder too.
- An unlink pauses the 30 s, and does not restart them.
- An unlink after a block has waited 15 s is a violation, unless one of the two boxes gave the slot to another in the same step.

**Tests.** Three in `checker/tests.rs` with `unlink` in their names, and `tests/test_audit_catalogs.py`. The old checks missed each of their injected violations. The first rule found [P52](P52-lost-unlink.md).

**Still excused.** A holder that no longer lists a neighbor after a restart. Without its state it cannot know who lists it, and heartbeats every 30 s among 600 boxes would take 480 packets/s.
