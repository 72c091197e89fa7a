# A read error or a reset unblocked caught signers

**Found.** A model that tested release 0.6.0 found it with `storage/blocklist_lost` and `box/reset_unblocks_signers`: the box downloaded the signers'
state again.

**Cause.** An unreadable or damaged file read as an empty list, and `reset` and `join --replace` erased it with the rest of `state/`.

**Fix.** The list has two copies, and a start repairs a damaged or missing one. While either is unreadable, every box counts as blocked, no block is
deleted for it, and the read is repeated. So is a failed save. Erasing `state/` keeps both files.

**Tests.** `fault_on_the_blocklist_neither_unblocks_signers_nor_deletes_blocks`, `reset_and_a_new_enrolment_keep_the_blocklist`.

**Cost and limits.** A box fetches nothing while a copy is unreadable.

**Old cards.** A box also blocks each producer that its own evidence names, when the mesh returns that record (`box_on_an_old_card_blocks_the_signer_that_it_had_accused`).
The mesh keeps only a few such records per box, and each names one box.
