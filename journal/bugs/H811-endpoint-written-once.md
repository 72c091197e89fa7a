# H811: One failed write hid a running box from local commands

**Found by** `bench audit disk`, which waited 20 minutes for `endpoint.json` after an injected `EIO`.

**Cause.** A start wrote the file once. The audit had never failed that call, because strace counts per thread, and the write was the main thread's first. H563's fix moved it to the pool's threads, where the failure depends on scheduling. On a card that is full at the start and is freed later, 0.8.0 has the same bug.

**Fix.** The box repeats a failed write, at intervals of up to 30 s. The audit is unchanged.

**Test.** `failed_write_of_the_endpoint_file_is_repeated`.
