# Work for other boxes discarded a household's conversation

**Found.** A model that tested release 0.6.0 found it with `storage/mesh_work_discards_conversation`.

**Cause.** A full cache leaves a conversation in the memory tier, where the blocks of verification jobs evicted it as the oldest.

**Fix.** A shared block evicts none of the newest 24 MiB of private blocks.

**Tests.** `work_for_other_boxes_keeps_an_unsaved_conversation`.

**Cost and limits.** Copies that are staged for flash cannot be dropped, so a group of over 8 MiB can still displace part of that.
