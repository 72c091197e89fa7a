# Power loss on separate machines

## The first run: 24 machines

The first run outside the emulator: 24 virtual machines, one `kvmesh serve` each on its default
address `0.0.0.0`, MTU 1,500, 30 Mbps and 1 % loss, the stand-in at 600 tokens/s, 60 MB of cache.
Each box answered marked and private prompts, compared with a second process without peers or flash.
Box 0 published a template every 1.5 s. All 24 lost power together 13 times, about 15 s apart, which
dropped unsynced writes. Before each restart, every block that the trace reported as saved and not
removed was looked for on disk at its full size; the restarted box then verified the checksums.

| | First run | After the fix |
| --- | --- | --- |
| Power losses | 312 | 312 |
| Saved blocks checked; missing or short | 27,095; 0 | 33,656; 0 |
| Answers; wrong | 2,745; 0 | 2,549; 0 |
| Answers that used fetched state | 6 | 10 |
| Confirmed publications | 110 | 112 |
| Boxes that had all of them 30 s after the last restart | 14 | 24 |

### The fault

Nothing was lost, but ten boxes were cut off from the operator's records until about two minutes
after the last restart. They had joined at the same moment. A join response named three random
members, so a group could learn only of each other, link only to each other, and never count as
isolated. The others could not reach them, because a box on `0.0.0.0` learns its address from the
first response, and had joined with a record that had none. The lab never showed it: its nodes bind
concrete addresses.

A response now always includes the responder, and a box repeats its request once it knows its
address. `boxes_that_join_at_once_form_one_mesh` fails without the change.

Few answers used fetched state, because the engine was about as fast as the links, and the boxes
rarely lived long enough to finish discovery. This run tests durability, not the fetch path.

## 51 machines, and 612 boxes

[The manual](../docs/testing.md#separate-machines) has the method, [the runs before 0.5.0](runs-before-0.5.md#power-losses) the results, and
[another entry](control-traffic-on-machines.md) explains their control traffic. The first run had left three
gaps: no fetches, no revocations, and scripts that were not kept.

### Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the load comes from | Each machine replays its own boxes' prompts over loopback | One client machine: partitions and shaping would hit the prompts, and an unanswered prompt would be ambiguous |
| Where records go | A disk of the same machine that a power loss spares, copied before a replacement | A collector: its traffic would share the shaped links, and stop in a partition. The price: a machine that vanishes takes its uncopied records along, which happened once |
| The time base | The monotonic clock, related to the wall clock once per boot | The traces' wall clock, which the test sets wrong. Traces are read in order, without times |
| What "intact" means | Before each restart, each token's last state word must follow from its first | The size alone, as in the first run, which passes a file with zeroed pages. A digest taken after the save misses the blocks of the last instant |
| Template names | A new name for each publication | Edits of a few names: a later version hides the loss of an earlier one |
| When power fails | As soon as the operator has recorded a confirmed revocation | Fixed times: in run 4, none of 252 power losses came within 2 s of a revocation |

### All earlier runs

None had a violation, except the control run. Figures are TTFT p50 / p95 / p99 in seconds.

| Run | Commit | Boxes | Power losses | Answers; with fetched state | Saved blocks checked | Confirmed publications; revocations | TTFT |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `f4589a6` | 101 | 258 | 574; 104 of 549 | 129,097 | 358; 38 | 9.2 / 44.9 / 65.1 |
| 2 | `2b0c6bb` | 612 | 61 | 2,058; 211 of 802 | 45,064 | 20; 12 | 0.8 / 11.4 / 24.6 |
| 3, control | `b74b300` | 101 | 51 | 31; 1 | 5,948, of which 4,022 lost | 33, of which 18 lost; 10, of which 6 lost | |
| 4 | `e57e2ce` | 101 | 252 | 542; 94 of 508 | 101,453 | 300; 35 | 1.9 / 27.7 / 47.2 |
| 5 | `ceb58cf` | 612 | 61 | 2,043; 189 of 790 | 43,423 | 15; 12 | 0.8 / 15.9 / 29.8 |
| 6 | `760541c` | 101 | 257 | 557; 99 of 529 | 112,287 | 324; 40 | |

TTFT and fetches omit the warm-up and the prompts of paused machines. In runs 2 and 5, every box listed
all 612 after 36 and 31 s. Before the faults, a publication reached all within 2.3 and 2.7 s, and a
revocation within 3.4 and 2.7 s.

- **The control run** preloaded a library whose `fsync` does nothing, and cut the power once. It shows
  that a power loss here really drops data, and that the checker sees it.
- **Run 1** started late, and the operator script skipped the house instructions. They stayed private,
  which explains its median.
- **In run 4** one virtual machine vanished, with its records. The cause is unknown: it was either
  reclaimed or out of memory. No box on the other machines exceeded 40 MB.
- **Control traffic** in run 2 was 1,771 packets/s before any fault, against 85 in the simulator's peak.
  The first guess was the publication every 30 s, after which every box saves a block. Run 5 began with
  200 s without changes, and showed that this is half of it: 915 without changes, 1,757 with them. The
  mesh was 6 to 10 minutes old, and the mean number of neighbors was still rising, so the rest is probably
  discovery and the first replicas. The boxes have no counters per service, so that is not proven.
- **Traffic within a machine** could not be shaped: the kernel lacks the `prio` queueing discipline.
  Later runs limit each box's rate with `htb`, by its UDP port. Delay and loss would need `netem`, which it lacks too.
- **In run 6**, the last power loss came about 25 s later than scheduled, after the
  records had been copied. The two replaced machines' records therefore lack their last 17 s. The operator's
  record is complete: one of the two confirmed a revocation 0.3 s before the power loss, and never ran again.
  Only 22 of the 257 power losses left a temporary file. That is a lower bound of the interrupted saves,
  because a file whose creation was not synced disappears.

### The run of `fe0fb04`

- TTFT p50 / p95 / p99 was 3.4 / 30.3 / 49.0 s, and 98 of the 255 power losses left a temporary file.
- Of the 156 unconfirmed changes, 122 met a box that was not running, and 33 a timeout of 60 s. One revocation went
  through a replaced box 2 s after its start, which had not yet downloaded the member and said that no box had that label.
- The two replaced machines returned 20 and 10 s before the workload's end, with unshaped links.
- A publication took up to 53 s to reach the last running box, and a revocation 26 s. Partitions lasted up to 83 s.
- The only warning in the logs was that no other box responded. It came only from the boxes that were there to be revoked.
