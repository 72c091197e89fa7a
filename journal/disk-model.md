# A stricter disk model, and the order of disk operations

All results are with the stand-in engine, and from the simulator unless stated. No real card was measured.

## Problem

[The review of the checks](checker-review.md) and the table of faults left four gaps: disk operations overlapped, a
power-off never fell within a write, a failed fsync had no lasting effect, and the wall-clock fault reached no code.

| Gap | Model now | Found |
| --- | --- | --- |
| Overlap | One operation at a time, in order of arrival, in every simulation | `prompt_delay` in 16 of 1,200 seeds |
| Atomic write | A write's content is unsynced from its start to its end, so a power-off tears it and a kill leaves it unsynced | Nothing: every write goes to a temporary file |
| Failed fsync | Half of the failed writes stay intact until a power-off. No later directory sync saves an entry that a failed one covered, until the entry changes again | Two defects, both by reading the code |
| Wall clock | Removed, in favor of a lint | Nothing |

## A prompt's reads

The check is unchanged: 0.5 s, plus one flash operation per block. An operation takes up to 0.2 s, and so does the
step of a background job, which the stand-in engine cannot interrupt. Any two of these fit, and three do not.

| Design | Failed seeds of 0..1200 | Worst `prompt_delay` |
| --- | --- | --- |
| No scheduling | 16 | 0.99 s |
| A prompt's reads defer two queues, one of reads and one of writes (`c3a6b79`) | 1 | 0.51 s |
| **One queue for writes and background reads and one for uploads, deferred from the prompt's arrival** (`726990f`) | 0 | 0.4 s |

Seed 940 failed the second design just after a start, with operations of 0.17 s. Its delay matches an engine step and then
one operation from each queue. The third design lets the card finish during the step, and has two operations in flight
only during an upload. I did not measure these two changes separately. In both designs a prompt no longer waits for the
deletion of a damaged file, which would queue behind its own deferral.

Not built:

- **One queue for everything** would bound the wait by one operation. But on a real box an upload from the page cache would wait
  for the fsync of a block. The simulator has no page cache, so it would show only the gain.
- **Computing instead of waiting.** A block takes 6 s to compute, so waiting wins until the existing read timeout of 5 s.
- **Priority without deferral.** The card is idle while the engine imports a block, so another operation would start before every read.

A deferral holds an operation for at most 3 s, so that a long prompt cannot starve record writes. A cancelled operation keeps its
queue, because the card cannot cancel it.

The cost is small. Over the same 1,200 seeds, prompts that abandoned a fetch went from 2,193 to 2,216, and answers with fetched state from
13,924 to 13,927. Verifying 30,000 blocks still takes 1,501 s. A real disk that can overlap operations no longer does so for one box's writes.

### Review, and real processes

| Question | Finding |
| --- | --- |
| Hung operation | **A defect.** It kept its queue for ever, so one bad sector blocked all record writes or all uploads, unlike in 0.3.0. Reproduced with a FIFO. The queue is now released after 5 s |
| Starvation | The queues are FIFO and a deferral costs at most 3 s per operation, so 9 s for a commit that is alone in its queue |
| Deadlock | None: locks are taken in the order file, directory, queue, and a prompt's read takes none |
| Priority inversion | After a background job of over 24 MB, a new prompt defers the saves that it waits for. The wait ends after 0.2 s, and the remaining blocks stay unsaved. Not changed |

Real processes on a virtual disk show [no difference from 0.3.0](runs-before-0.5.md#block-store) beyond the spread of the runs, with a load average
of 8 to 11 from other work. The slowest prompt took 55 ms with both. That disk is too fast to show the gain.

## Failed syncs

I expected the random seeds to find something here, and none of 1,200 did. It takes a failed directory sync, a kill before the retry
and a confirmation just after the start. A case written for that failed `confirmed_change` with 9 of 60 seeds, and now with none.

**A start trusted its own sync.** It synced `records/`, and then counted every loaded record as saved. That sync succeeds
although an earlier failure has left the last segment's name in memory only.

| Option | Verdict |
| --- | --- |
| Delete the segment after a failed sync | The deletion can fail too |
| Write a record again when a peer asks for its confirmation | Compaction could first delete the durable, older version, and a power cut would then leave neither |
| Rename or rewrite only the last segment | If one start cannot read it, it is no longer the last at the next |
| **Write all loaded operator records again** | Chosen. It was already the path after a failed sync at a start |

That costs one segment per start, and a box with a full disk confirms no loaded record. The same save deletes the segments that it makes
mostly redundant. My first version also saved when no operator record was loaded, which wrote a joining box's own membership at once, and broke
a test of enrolment.

**Two commits shared a sync.** If A renames, B's sync fails and A's succeeds, A is reported saved and is not. `state/` and `identity/` have several writers.
A commit now locks its directory from the rename to the sync.

**`OsDisk` repeated a failed sync of a new directory's own name**, so a power cut could take all of `records/`. Removing the directory after
the failure would not cover a kill in between. A process now removes and creates an empty directory before its first write there. Files follow only
a successful sync, so a directory with files is durable. The simulator has no such entries: the test checks only that the inode is new.
The data directory's own name is still synced without a check of the result, because it is often the operator's, in a read-only parent.

## The wall clock

| Reader | Use | With a wrong clock |
| --- | --- | --- |
| The `created` and `created_at` fields of the APIs, log lines, the trace file | Display, and the lab | Wrong dates |
| The serial number of a dashboard grant | The operator's clock, compared only with other serial numbers | After 256 grants, a box refuses numbers below all that it has kept |
| rustls | Passes the time to the verifier, which ignores it. Resumption is disabled | Nothing |
| quinn | Address validation tokens, of which a box issues none | Nothing |
| Chat templates | `strftime_now` is pinned | Nothing |

Invitations and records have no times, and nothing reads a file's. None of the program's own reads is in code that the simulator runs, so routing them
through `Platform` would have tested nothing either. `clippy.toml` now disallows eight functions, each of which I saw reported in a trial, and
every remaining call states its reason. The parser skips the `set_clock` lines of old cases, and the generator discards the same draws:
the counts of all other faults in seeds 0..1200 are unchanged.

## Result

| At `f1e76a6` | Failed | Worst `prompt_delay` (0.5 s) | Worst `catalog_delay` (30 s) |
| --- | --- | --- | --- |
| `--seeds 0..4200` | None | 0.4 s | 25.6 s |
| `--seeds 0..12 --nodes 600` | None | 0.2 s | 20.2 s |

All 23 planted bugs are reported, including one for the deferral and one for loaded records.
