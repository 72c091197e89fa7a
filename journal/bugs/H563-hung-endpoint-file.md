# H563: A hung read of endpoint.json kept the box from starting

**Found by** an independent test, `disks/hung_endpoint_blocks_start`.

**Cause.** The start read and wrote this file, and synced the data directory's ancestors, on the main thread and without a timeout.

**Fix.** All three run on another thread, for at most 4 s. The file is read once instead of twice. Without it, the mesh starts after the model has loaded, as at a first start.

**Tests.** That case, and `hung_read_or_write_of_the_endpoint_file_does_not_block_the_start`. No test hangs the sync.
