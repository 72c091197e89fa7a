# L20: Blocks with over 256 KiB per token were deleted as damaged

**Found by** a model, with the case `engine/large_state_blocks_unreadable`.

**Cause.** Verification refused slices above 4 MiB, but nothing kept a box from saving them. The disk's limit of 80 MiB per file would have been the next obstacle.

**Fix.** A slice may have 16 MiB, which covers Phi-3 and Llama-2-13B, and the file limit grows with the model. Downloads were already limited by the model's own size per token.
The load check reports that a model with 1 MiB or more per token reuses no state, so no box saves a block that it cannot read.

**Rejected.** Reporting "no reuse" from 256 KiB on. Those models would also have lost the reuse within a conversation, which worked.

**Test.** `block_limits`, and the case.

**Cost.** None.
