# X310: `fuzz --clients` failed 5 of 150 seeds

All were faults of the lab. Only this mode has prompts that select a template, so the checker had not met their waits under faults.

| Seeds | Cause | Fix | Case in `tests/regressions` |
| --- | --- | --- | --- |
| 52055, 52082, 52100 | A publication's task outlived its timeout. It then read a log with later versions, and looked for a profile beyond its own list | It signs nothing in that case | `profile-publication-outlives-its-timeout` |
| 52039 | A revoked box could not read the quorum, so it withheld an answer until 60 s after its start. That prompt used the engine for 15 s meanwhile, and the next one queued behind it. The checker saw only that the first prompt ended last | `slow_fallback` subtracts a withheld prompt's engine time, as computed from its tokens, and at most its allowed wait | `withheld-answer-uses-the-engine` |
| 52091 | A box with an empty disk reached only one other, which had just restarted and reached no third. So the template's entry passed that box's [gate](../../docs/protocol.md#after-a-start), but not its text. One request got the documented 503 after 60 s, and another its answer 0.3 s after the partition ended | The checker allows that wait and error only for a box that lost its texts, and has not since been connected to two others for 30 s each | `empty-disk-reaches-only-a-gated-box` |
| 71147, a fresh seed | No member answers a revoked box, so each of its requests waits 1.8 s for a quorum read, as after an outage | The checker allows that wait of 2 s for a revoked box too | `revoked-box-waits-for-a-quorum-read` |

**Wrong guesses.** That the profile's preparation had delayed the prompts: the traces show no background work in those periods. And that the download in 52091 was only slow, because the one holder lost power 14 s after the first contact: with that fault removed, the case fails in the same way.

**Rejected.** Letting a withheld prompt yield to later ones. Its wait usually ends after one round trip, and a local cache alone would have queued them in the same order.
