# L45: A key that 0.6.0 restored, or that was copied by hand, skipped the guard for new cards

**Found** by a model that tested the fix of [L39](L39-edit-on-blank-cards.md). Three new cards confirmed an edit, which lost to the building's after the merge.

**Cause.** The guard needed a file that only `init --restore` of 0.7.0 wrote.

**Fix.** The guard applies unless the computer has created both the key and the invitation of every listed box. `operator.key.created` has the key's inode, so a copy of the directory does not count.
The exemption for fewer than three boxes has the same condition, which narrows L39.

**Rejected.** Without any exemption, every first installation needs `--accept-members`. That breaks the guides of all releases, and scripts would always pass the option.

**Tests.** `computer_with_a_copied_key_confirms_no_edit_on_a_batch_of_new_cards` and `unused_computer_confirms_no_edit_on_new_cards_that_another_has_invited`. Both failed without the fix.

**Cost.** A key of an earlier build, or one that moved to another file system, needs the option for a building's first template unless an invitation was closed earlier.
