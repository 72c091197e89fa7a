# An independent check of the log's histories

A model that had written none of the log recorded what clients and commands sent and got on real processes, and checked each record afterwards.
The runs used a debug build, the stand-in engine, a loopback relay at 8 Mbps with 0 to 3 % loss, and a loaded machine. The recorder and the checker are not in this repository.

## The runs

Nine runs of 200 to 240 s had 3 to 28 boxes. Two computers, whose clocks differed by a day, edited three templates while residents named and withdrew texts.
Half of the restarted boxes had a clock that was off by 30 or 400 days. Only one box at a time had an old, empty or damaged disk.
Seven runs preceded the fixes below (`d96c2794`), and two followed them (`c91a92d1`).

| Recorded | Count |
| --- | --- |
| Requests | 12,845. Of these, 10,431 were answered as current, and 86 as not current |
| Commands | 841. Of these, 705 were confirmed, including 16 revocations, and 17 exited with 3 |
| Faults | 449: 253 kills and stops, 71 pauses, 38 resets, 23 partitions, 23 old disks, 13 empty ones, and 28 with damaged or deleted files of the log |

| Promise | Result |
| --- | --- |
| A current answer has no text that was replaced before the box's last start or pause | Held in all 8,932 answers after such an event, or at the end of a run |
| Every answer is that of a submitted text, at its stated version | Held. 653 state a staging's version, which selects the text in effect. For 83 of them that is inferred, because the staging's command had failed |
| No confirmed edit, name, withdrawal or revocation is lost, and all boxes agree 60 s after the last fault | Held |
| A request waits for at most 60 s | The longest took 61.0 s with its answer. Waiting requests fill the queue of 16, so 528 got a 429 at a rate of four a second. 61 got a 503 |

The checker reported a planted replaced text and a planted wrong answer in each of the nine records.

## Directed cases

No fault showed in these: 24 kills during the import of 0.7.0's files; unreadable, zeroed and unwritable files of the log; a damaged replica on the computer; `quorum recover` and the return of the former members;
blank cards in three of five members, and in all boxes; a new operator's key; ten boxes of a leaked invitation; and the exit statuses without a quorum.

| Find | State |
| --- | --- |
| A revocation by ID lost a confirmed name if its read had failed | [Fixed](bugs/L52-revocation-deletes-names.md); its case passes |
| After `revoke --remove-names`, one of eight returning boxes inserted the removed name as current | [Fixed](bugs/L52-revocation-deletes-names.md); none of eight did afterwards |
| Quorum members that cannot write were never replaced, and seven of them blocked every change | [Fixed](bugs/P100-unwritable-quorum-members.md); its case passes |
| A later command restored half of a failed revocation | [Fixed](bugs/P101-kept-names-without-a-revocation.md) |
| A box that had yet to notice an outage gave a confirmed name a 404 after its read had failed | Fixed in `e5ea8a1a` |
| A stray segment with the highest index made each save delete what it had written | Fixed in `cb5a6f2c`; its case was not repeated |

The random runs found only the 404. The other finds came from reading the code.

## Not checked

- Currency after a noticed outage, and its wait of 2 s: a client cannot see when a box notices one.
- The deadlines of 60 s and 30 s while faults continue, the revocation gate, and the number of boxes that a read asks.
- Lost unsynced writes, a flash that is really full, two restored cards at once, dishonest members, and boxes with sharing off.
- `rollback` and `activate` under faults, texts that are missing for four minutes, and meshes of more than 30 boxes.
