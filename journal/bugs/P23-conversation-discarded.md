# Work for other boxes discarded a household's conversation

**Found.** A model that tested release 0.6.0 found it with `storage/mesh_work_discards_conversation`.

**Cause.** A full cache leaves a conversation in the memory tier, where the blocks of verification jobs evicted it as the oldest.

**Fix.** No block evicts the newest 24 MiB of private blocks. The first fix exempted the copies that are staged for flash, so a group of over 8 MiB still displaced a conversation.
A group now gets only the memory that those private blocks leave, and loses its newest copies if they grow.

**Tests.** `work_for_other_boxes_keeps_an_unsaved_conversation` and `staged_copies_keep_an_unsaved_conversation`.

**Cost.** A box with long conversations saves its copies in smaller groups, and so sends more deltas. A dropped copy is computed again later.
