# One failed listing hid the cache and doubled its size

**Found.** A model that tested release 0.6.0 found it with `storage/block_listing_error`: the box knew 0 of 29 blocks, and grew to twice its budget.

**Cause.** The store listed `blocks/` once, and kept an empty index after an error.

**Fix.** The listing is repeated with backoff, and before each save. A save fails until it has succeeded, because no budget could be kept. That also
removed the special cases for an incomplete index.

**Tests.** `failed_listing_is_repeated_and_nothing_is_saved_meanwhile`.

**Cost and limits.** No block is saved while the directory cannot be listed.

A link to a drive that is not mounted was the same mistake: it listed as empty (`link_to_a_missing_drive_is_not_an_empty_directory`).
