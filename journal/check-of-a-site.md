# An independent check of a site

A model that wrote none of the product listed the promises of the brief and the manual, and checked recorded histories of real processes against them.
The runs had three cores of a loaded machine, which they shared with each other and with the reproductions. [The previous check](check-under-power-losses.md) had not covered client profiles under power losses.

## The gap, and `audit site`

`audit promises` has one zone, and neither profiles nor names. Its template alternates between two texts, so few answers had one expected text: 6 in a run of 150 s.
Extending it was rejected, because its checks of catalogs and members assume one zone. `audit site` shares its mesh, faults and checks of traces, and has its own load.
Every edit has a unique text, so each answer shows its version, and about 950 answers of a run have a lower bound. The reference renders a profile from the manual's description.

One check consists of these commands, each with `--power-loss`, and takes eight minutes with the first beside the other two:

```sh
python3 -m bench audit site --duration-s 330
python3 -m bench audit promises --dishonest --duration-s 150
python3 -m bench audit promises --model models/granite-4.0-350m-Q5_0.gguf --nodes 5 --clients 3 --duration-s 100 --settle-s 5
```

## Results

Two checks of a release build of `3629c297` had 326 power losses, 233 kills and stops, 122 pauses, 34 old and 65 empty disks, damaged and deleted blocks, and 26 link faults.

| Promise | Checks | Trials | Violations |
| --- | --- | --- | --- |
| An answer equals one without a cache, also with a profile or a forging member. 326 used fetched state, and 42 were granite's | `identical`, `profile_identical` | 3,696 | 0 |
| Every prompt is answered | `answered`, `refusal_has_cause` | 4,720 | 0, and one documented 503 (below) |
| Computing resumes within 2 s | `fallback` | 2,600 | 0 |
| A lookup contacts at most 3 peers, and nothing is broadcast | `peer_limit`; `unicast` for every packet | 2,450 | 0 |
| A saved block is durable | `durability` | 25,114 | 0 |
| Catalogs follow within 30 s (at most 6.3 s) | `catalog_delay` | 4,829 | 0 |
| A current answer has every edit from before its box's start or pause, and a connected box every edit after 60 s | `current_text` | 1,845 | 0 |

These had no violation either:

| Promise | Checks |
| --- | --- |
| Private text is in no file, packet, key, summary or other box's memory | `private_*`, `encrypted_*`, `summary_bits` |
| A confirmed change has three copies, survives a power cut with wiped disks, and is seen by another computer's command | `three_copies`, `change_survives`, `command_sees_changes` |
| A site's change is not confirmed while a zone is cut off, and only gateways exchange packets between zones | `every_zone_confirms`, `only_gateways_cross` |
| A confirmed name never gets a 404 in its zone, is unknown elsewhere, and stays withdrawn; a profile is as current as a template | `name_*`, `withdrawal_survives`, `current_profile` |
| A revocation arrives within 60 s, and the box, also a gateway, then gets no text or state | `revocation_delay`, `revoked_*` |
| Responses are complete or visibly cut off; memory and cache stay within their limits | `framing`, `memory`, `cache_budget` |

Two checks of `cc81a242` gave the same result. So did, on a dev build of `ab32fa87`, a site of three zones, `audit rollout`, eight scenarios of `audit features`, and a revocation of an unreachable zone's gateway with that zone's removal and restoration.
On `3629c297`, 158 answers of SmolLM2 to recurring, long and concurrent prompts, which exercise the decoded blocks, equalled those of a box that reused nothing.

Four runs of `audit site` failed. Each changed the audit, and [the changes were reviewed](audit.md#tests-changed-after-cc81a242), except for the first and the last. The first three records passed afterwards.

| Report | Cause |
| --- | --- |
| An unanswered request for an unknown name | The 404 was an error event, because the stream had begun |
| Two saved blocks were removed without a cause | Their author had withdrawn the name. The guarantee now says so |
| A revoked box answered 503 for a newer text | After a power cut with wiped disks, it had stored later entries, which pass the gate by design, and never got their texts. **The manual said that it receives nothing,** and is corrected |
| A naming was never confirmed | The load exceeded a box's eight names |

A repeat on `2163dec9` with seed 31 had no wrong text, loss or leak, but `audit site` failed on a 404 for a confirmed template: [W350](bugs/W350-blank-join-address.md).

## Not covered

- Meshes of more than 18 boxes, and so batches, quorums of 15, and the budgets of airtime, packets and CPU time.
- The 0.5 s bound against a local cache, hung or slow flash, joins at 90 % loss, the eviction of popular blocks, and flat memory over days. The simulator's fuzzer and the soak check those.
- Concurrent edits, closures, upgrades, `mesh.sharing=false`, TLS and access control, schemas and malformed input. Other tests do.
- Timing channels, a real model with zones or profiles, and catalogs in a site. `durability` excuses every removal after a revocation or an old disk, though no missing file.

## The 162 reproductions

153 passed on `cc81a242`, and 155 on `3629c297`. Four had dev builds of 0.4.0 or 0.5.0.

| Case | Result |
| --- | --- |
| `clients/known_20_context_fills` | Showed H330 on the first build, and passes with its fix |
| `clients/nested_all_of_closed`, `clients/oversized_tool_disables_others` | Invalid on both. SmolLM2 now writes a call with a repeated key, which gets the documented 400, and copies the prompt's example call, which stays text. Both pass with granite's Q5_0 and Q8_0 |
| `freshness/restored_holder_ends_wait`, `freshness/unlisted_holder_ends_wait`, `records/rollback_not_repeatable`, `records/no_quorum_among_running_boxes`, `upgrade/mixed_mesh_404` | Fail on both, and [have replacements](audit.md#reproductions-that-the-log-makes-impossible) |
| `network/edit_during_outage` | Also has one. It lacked a quorum on the first build, and passed on the second |

## The known issues' tests

S28 and P54 failed for their own reasons on `cc81a242`, and H21, P267, P268 and P269 on `3629c297`. **H44's and P43's cases passed,** and were replaced. The Rust tests name their expected panic. P7, H264 and P43's new case were run only by their authors.
The padding of pasted templates, once reported as failing and then as passing, is an ordinary test and no known issue.
