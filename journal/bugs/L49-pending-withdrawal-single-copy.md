# L49: A restored card undid the withdrawal of a pending name

**Found** by a model that tested a key replacement, with `operator4/pending_withdrawal_single_copy`.

**Cause.** Withdrawing a name that had no record yet only changed its file. No peer learned its tag, so a backup of the file published it.

**Fix.** The box signs the withdrawal that would have followed the publication, in a free slot, and confirms it like any other. A box that lists no other does so once it lists one.

**Tests.** `withdrawal_of_a_name_of_a_former_mesh_outlasts_a_power_cut_and_a_backup` and the next one failed without the fix.

**Follow-up.** A model found that many such records superseded each other without end, because all took a free slot at once. They now take turns (`many_withdrawals_of_a_single_box_end_once_the_mesh_has_grown` failed before).

**Cost.** One empty record. A box whose eight slots all have names signs none, which takes a pending name of an old card. [L40](L40-names-on-old-backups.md) has the other limits.
