# W740: an earlier, unconfirmed revocation restored names that `--remove-names` had ended

**Found** by an independent test, `commands/earlier_revocation_restores_names`.

**Cause.** Concurrent lists merge by union, so an empty one lost to every other.

**Fix.** A removal's list has a reserved nonce, and ends the names of every concurrent list. A value of its own would fail every merge of 0.8.0. An empty list alone does not suffice, because a box without names gets one too.
The command also supersedes the lists that its confirmation has brought.

**Cost.** Boxes of 0.8.0 still take the union if a concurrent list arrives later. They serve those names, and their digests differ, until they are upgraded.

**Tests.** `removal_ends_the_names_of_every_concurrent_list`, `removal_replaces_a_list_that_it_had_not_seen`.
