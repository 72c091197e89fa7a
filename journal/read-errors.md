# Read errors that prove no damage

## Problem

The store deleted a block after any failed read. One EIO or EMFILE destroyed a block that was reported as saved, and errors during the
verification after a restart could empty the cache. The fault fuzzer could not see it: the store reported each removal, and the checker accepts those.
Five of the seven tests in `read_errors.rs` failed before the change.

Two more paths deleted saved files. A failed save removed the block's path, although after a failed listing an earlier file could be there.
And `OsDisk` left a file with unreadable metadata out of its listing, so that the next sweep took it for a stray file.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Repeat the read at once | Delays the prompt, and EMFILE outlasts it |
| Keep the block advertised, and delete it after several failed reads | Every prompt and neighbor pays for the error, and a busy block reaches the limit within one short outage |
| Never delete | A bad sector would be read for ever, and the box would count the block as a copy that it holds |
| One retry task per block | The retries of 30,000 blocks would queue ahead of record writes |
| **Suspend the block, and retry from one task** | Chosen. One failed read per block reaches a prompt, and the summary drops the block as after a removal |

The delays double from 1 s, so a block returns within about the length of the outage. Until 0.6.0, the twelfth failed retry [deleted it](bugs/L18-read-error-deletes-block.md).
A suspended block keeps its bytes in the budget and is evicted by value like any other. A save replaces its file, which also repairs a bad sector.

The trace has `block_removed` for a suspension and `block_saved` for the return. So the checker verifies that catalogs follow both, but still
cannot tell a needless deletion from an eviction.

## Resuming a block that was never durable

Fuzz seed 652 reported a lost block. Its commit had failed at the directory's fsync, the process was killed before it removed the file, and the next one found it.
After a read error, the resumption reported that file as saved, and a power cut then removed it. No confirmed data was lost, but the report was false.
A resumption now commits the file's bytes again, and is retried until that succeeds. My first version resumed the block without a report
after a failed commit, and fuzz seed 7 caught it advertising a block that it had not reported. Reporting only this process's saves would have been shorter,
but would have hidden the loss of every other resumed block from the checker. The seed stopped failing with other timing, so a store test covers the case.
