# P71: Work for other boxes discarded the end of a long conversation

**Found by** a model that tested the real programs. It is [P23](P23-conversation-discarded.md) for unsaved private blocks of 24 to 32 MiB.

**Cause.** Only three quarters of the memory tier were protected, whereas a box without sharing can use all of it.

**Fix.** Private blocks are protected up to the tier's whole size. Shared ones always have a quarter of that size, if necessary in addition.

**Test.** `work_for_other_boxes_keeps_a_conversation_that_fills_the_memory_tier`, which failed before. The first case, with real processes, now passes.

**Cost.** Up to 8 MiB more memory, or 3 MiB on a box with 512 MB.
