# One file per block, with the index in the file names

**Problem.** A block may count as saved only once its checksum is on flash, and a box with 32,000
blocks must answer within 2 s of a restart. SD cards reorder writes and can damage completed ones.

**Options.** Only the last was built; the others were rejected on paper.

| Option | Objection |
| --- | --- |
| An embedded database | Megabyte values are written twice, and one damaged page can cost the whole cache |
| Files, plus an index file or log | Two things to keep consistent across a power cut |
| Files with plain names, headers read at start | 32,000 random reads before the first answer |
| Files whose names hold the whole block ID | Names of about 165 bytes |

A listing opens 32,000 blocks in 0.25 to 0.30 s with a warm page cache, on a host with a load average
near 90. An SD card was not available, and the listing needs one `stat` per file.

**Cancellation.** A dropped `save` future would release its file lock while the write was still on a
blocking thread. So saves and removals run as tasks, and the caller only waits for the result.

**Wrong guess.** I assumed that a block has few children, and let the node list them to find partial
blocks. But the root has one child per template. With 4,000 templates a lookup took 0.48 to over 1 ms,
and `perf` showed the time in collecting that list. The node needs only the distinct lengths, so the
index now orders children by length and skips between lengths: 29 to 31 µs.

**Do the tests detect anything?** Four planted bugs, each reverted afterwards:

| Planted bug | Failing tests |
| --- | --- |
| No fsync of the content | Power cuts |
| No fsync of the directory | Power cuts |
| File lock released at once | Power cuts; overlapping operations |
| Recovery deletes a dropped block that was saved again | Its own test; overlapping operations |
