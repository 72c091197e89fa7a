# P204: Half of Home Assistant's starts lost most of a profile

**Found** by the first measurement in which the operator and the households ran separate installations: with the llama.cpp integration, a first command computed 3,508 tokens in 87 s. Replayed requests had never shown it.

**Cause.** One media tool has an `enum` that comes from a Python set, so its order changes with the hash seed of each start. That tool was then private, and the request left the prepared prefixes at its position.

| Option | Verdict |
| --- | --- |
| Record several starts, so that both orders are public | The operator cannot know when she has all, and each variant splits the trie |
| Sort such tools last | Two recordings of one start do not show which they are |
| **Compare `enum` and `required` as sets, and render the profile's order** | JSON Schema defines both as sets, so nothing is added or dropped. Validation still uses the request's own schema |

**Test.** `order_of_a_schemas_sets_is_that_of_the_profile`. `bench measure applications` gives the two installations different hash seeds.

**Review against "equals exactly".** The grammar and the validator get the request's tools before any reordering, so no call's validity depends on the profile. Repeated values count, and `const`, `default`, `examples` and the items of an `enum` keep their order.
The profile publishes the order of the first recording, which the preview prints. A household's order never leaves its box.
