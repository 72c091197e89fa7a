# An independent check under power losses

A model that wrote none of the product, apart from [W230](bugs/W230-removed-zone-stays-current.md)'s fix, recorded what clients and commands sent and got on real processes, and checked each record afterwards.
The runs used dev builds and three loaded cores. [The previous check](log-history-check.md) had lost no unsynced write, and had no real model.

## Losing unsynced writes on one machine

Each box has an ext4 image, mounted with `commit=600,noauto_da_alloc`. A power loss kills the process, and replaces the image with a copy, which has only what reached the device.
`audit promises --power-loss` does that. With an `fsync` that does nothing, it reported 122 of 207 saved blocks and all 9 checks of confirmed changes, so the losses are real.
ext4 commits every earlier directory operation with any `fsync`, so only the simulator finds a missing `fsync` of a directory.

A first run of another script reported a box without its identity. The script's own backup had been unsynced.

## The promises

Five runs of the audit, on `255c4bf8` and `01661725`, had the stand-in, a member that forges state, and granite-4.0-350m. Their faults were 284 power losses, 229 kills and stops, 122 pauses, 29 old and 50 empty disks, 322 damaged or deleted blocks, and 24 partitions and lossy periods.

| Promise | Trials | Violations |
| --- | --- | --- |
| An answer equals one without a cache (201 used fetched state), and a partial one is its prefix | 1,866 | 0 |
| Every prompt is answered | 1,904 | 1 |
| A response is complete or visibly cut off | 2,522 | 0 |
| Computing resumes within 2 s | 2,273 | 0 |
| A lookup contacts at most 3 peers | 2,419 | 0 |
| No packet is broadcast, or shows a text | 616,929 | 0 |
| A saved block survives | 15,363 | 0 |
| Catalogs follow within 30 s (at most 6.1 s) | 5,321 | 0 |
| Private text is in no file and no other box's memory | 6,389 | 0 |
| A confirmed change has three copies, and survives a power loss of all boxes with two disks wiped | 183 | 0 |
| A current answer has every edit from before its box's start | 115 | 0 |
| A revocation arrives within a minute (at most 4.7 s), and the box then gets no text or state | 152 | 0 |
| Memory and cache stay within their limits | 1,202 | 0 |

The one unanswered request was the documented 503 of a revoked box with a wiped disk, for which [the audit expected a 404](audit.md#tests-changed-after-e5087d37).

These further runs used builds from `49b31d9d` to `01661725`, or the rollouts' branch, and scripts outside this repository. The first upgrade had `e5087d37`.

| Run | Result |
| --- | --- |
| Edits, names and withdrawals, with 148 power losses and 31 restored disks | None of 300 confirmed commands was lost, and 90 first requests after a start had the current text |
| 23 closures and revocations, with 377 power losses and 215 old or empty disks | Members and texts converged, and no excluded box stored a later text |
| Two zones, with 420 power losses, 66 restored gateways and 11 cut cables | No edit was confirmed during a cut, and 246 first requests had the confirmed text |
| 3,096 requests to 14 boxes under 104 faults, without power losses | No wrong answer. The 17 that got a 503 went to a revoked or cut-off box. Six had a replaced text, on running boxes during a partition |
| Both real models with tools, formats, sampling and interruptions, under kills | 180 of 964 answers were repeated without a cache, and all were equal |
| Two rollouts of granite and their rollbacks, with 22 power losses | 409 answers, equal for equal fingerprints. No request to a running box failed |
| A fetch of up to six times the buffer, whose holders die | 14 right answers, none slower than computing |
| The upgrade of a loaded mesh of 0.7.0, three times | All 5,816 prompts were answered, 7 in over 2 s and at most in 18 s. Every text, name and revocation survived |

## The 162 reproductions

They ran on `e5087d37`, where 153 passed. Seven [cannot work with a quorum](audit.md#reproductions-that-the-log-makes-impossible), and have replacements.
`storage/mesh_work_discards_conversation` showed [P231](bugs/P231-admitted-front-of-a-conversation.md), and passes with its fix. `privacy/audit_publishes_no_evidence` was invalid once, because a prompt fetched nothing, and passed when it was repeated.
Two of the 153 had a dev build of 0.4.0. After the roster's move, the 40 cases of commands, records and upgrades that concern it gave the same results.

## Directed cases

| Find | State |
| --- | --- |
| A removed zone's running boxes stayed current | Fixed (W230) |
| A rollout ended the running answer of a box with sharing off | Fixed (H232) |
| During a rollout's restart, a short prompt waited 39 s for a long answer | Fixed (P233) |
| `cache.budget_bytes=2` emptied every cache, and a later setting spread a paused one | Both are refused now |
| `revoke ID --zone NAME` changes nothing while that zone is unreachable, so the other zones still admit a stolen gateway | Open. It exits with 1, and works through a box of that zone |
| `zone remove` is undone only by `zone create --gateway` through a box of that zone | Not in the guide |
| A rolled-out context can be too short for a resident's named template | Reported now (P290) |
| If a file's only holder has sharing off, it spreads at 0.6 MB/s on loopback instead of about 8 | Fixed (P292) |

No fault showed in these: the 1,501st box of an invitation; three zones with dead gateways, wrong addresses and a cut cable; about 40 bad inputs to `client publish` and `client record`, and 12 to `model calibrate`;
a full card, and damaged, truncated or interrupted files of a rollout.

## Not checked

Meshes of more than 30 running boxes, a zone's limit of 4,096, client profiles under power losses, and cards that acknowledge a write and then lose it.
