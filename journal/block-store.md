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

## Verifying a large cache after a restart

**Problem.** Promise 4 forbids advertising an unverified block, and a card at 20 MB/s needs 27 minutes for
32 GB. 0.2.0 verified in order of position, at half speed after 20 s, and announced each block at once. It also
saved no usage statistics until verification had ended.

Simulator, `large_cache.rs`: 30,000 blocks, 24 neighbors, one disk operation of 50 ms at a time, one seed.

| Measure | 0.2.0 | Now | Gained by |
| --- | --- | --- | --- |
| Blocks of the one used template in all catalogs after 30 s | 0 of 8 | 8 of 8 | Order by value |
| Other blocks in all catalogs after 30 s | 483 | 394 | A loss: the batch at 20 s is the last in time |
| Verified after | 2,982 s | 1,501 s | No pacing |
| Summary updates per neighbor; packets | 498; 34,138 | 9; 8,660 | Batches |
| TTFT added to a prompt that reads 8 blocks, early and late (1,500 blocks) | 0.38 s, 0.20 s | 0.03 s, 0.04 s | Waiting for reads and prompts |

Rejected on paper:

| Option | Objection |
| --- | --- |
| Advertise after checking only the header or the size | Breaks promise 4: a card can damage a completed write |
| A filter sized for the whole cache, filled by deltas | A delta costs about 15 bytes a key, and a snapshot 3. Doubling snapshots cost 6 in all |
| Always wait for whole prompts | A prompt can take 50 s, and a cache of 48 MB would then be late |
| Count the first 30 s by the clock | A pause of the process would use them up, so they count only time spent reading |
| Wait for saves too | They are off a prompt's path, and on slow flash they would make a small cache late |

The price of batches: a block verified just after one waits for up to 640 s. Those are the least valuable.

The test with 30,000 blocks was ignored at first, and CI ran one with 2,000 and two neighbors. That missed a
regression: congestion control paced every part of a summary, even on an idle channel, so that a summary of 77 KB
took 36 s to reach 24 neighbors instead of 6. Later parts are now paced only while the channel is congested, and
CI runs the full size. Many boxes with full cards that restart together were not measured.
