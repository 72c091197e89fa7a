# Idle recomputation deleted saved blocks

A model found this with the case `storage/recomputation_deletes_blocks`: five boxes fetched and saved a trending text, and three had lost
most of it after a clean restart, with 1 % of their budget in use.

**Cause.** A background job removed each block that rested on other boxes, even if its own result was equal, and relied on the
usual path to save the replacement. That path discards the blocks of trending and verification jobs, and keeps the others in memory for up to 20 minutes.

**Fix.** An equal block's file is overwritten atomically. Only a block that differs is removed. Merely keeping the file was the first idea, but a job
imports only the box's own state, so it would have computed a fetched base again for every template on it.

**Test.** `recomputation_keeps_the_saved_blocks_of_a_fetch`.

**Cost.** A trending or verification job writes each fetched block once more. That is charged to the flash budget for copies.

The checkers had [excused these removals](X2-removals-excused.md).
