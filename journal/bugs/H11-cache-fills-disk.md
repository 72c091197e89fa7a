# The cache filled the disk, and records could not be saved

**Found.** A model that tested release 0.6.0 found it with `box/cache_fills_disk`.

**Cause.** Only the configured budget limited the cache.

**Fix.** Every 10 s, the budget is limited to the cache's size plus the free space, less a reserve of 128 MiB or a quarter of that sum, whichever is
smaller. Blocks are evicted by value if it falls.

**Tests.** `cache_leaves_a_quarter_of_a_small_disk_free`.

**Cost and limits.** If other files fill the disk briefly, the cache loses up to the reserve.
