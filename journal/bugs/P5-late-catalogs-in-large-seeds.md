# P5: Catalogs took over 30 s in a connected mesh

The fuzzer found this in the 600-node seeds 3003, 1098 and 1027. All three later passed by chance, so a model repeated the first two on cached meshes with their start shifted,
and logged each packet's route and fate with a temporary patch. Seed 3003 then failed in four of six runs, with catalogs after 44 to 149 s.

| Cause | Fix | Test |
| --- | --- | --- |
| A joining box's first neighbor was a random member, up to 18 hops away | It pings 16 members, and proposes to the nearest | `joiner_without_a_search_links_to_a_near_member` |
| Over 8 to 15 lossy hops, 2 to 10 % of the packets arrived, and a delta had 19 attempts | From the fourth attempt, a neighbor whose probe time allows about eight hops gets up to 16 copies of each attempt, and sends as many of its response | `distant_neighbor_is_current_after_its_path_becomes_lossy` |
| The pings after a timeout were as few | They have up to four copies for 10 minutes | `distant_neighbor_is_current_after_a_heal` |
| Six lost record pushes, or a fetch's timeout, marked a neighbor unreachable, and each delta then had one attempt | Only the timeout of an exchange shortens the next | `timeout_of_another_service_...` |
| With many silent neighbors, each had 10 attempts, whatever its path. A lossy relay loses all 10 once in 3,900 times, and three lossy hops once in 240 | Each has 13, and up to 18 with evidence of loss or distance | `neighbor_behind_a_lossy_path_...` |
| A box whose periodic comparisons were lost counted as unheard, and repeated its summaries every 15 s | A pong or a summary's response shows that it is heard | `distant_neighbor_is_current_after_a_heal` |

The worst catalog in seconds. The shifted runs precede [the fix of reserve slots](P18-few-neighbors.md), for lack of which one box of a run of 1098 ended without a neighbor.

| Seed and saved case | Shifted, before | Shifted, after | Unshifted, after |
| --- | --- | --- | --- |
| 3003, `first-neighbor-is-fifteen-lossy-hops-away` | 26, 26, **44, 47, 105, 149** | 15, 16, 17 | 15.1 |
| 1098, `distant-neighbors-restart-on-lossy-paths` | 19, 28, 29 | 20, 20, 21 | 18.1 |
| `seed-1027` | | | 13.9 |

## Attempts

A box cannot tell a lossy path from a distant relay's full queue, so copies alone did not suffice.

| Attempt | Seed 3003 | `joining-boxes-resume-behind-slow-relays` |
| --- | --- | --- |
| 16 copies, also of pings | 18, 19, 20, 25 | **86**: the pings filled the relays' queues |
| Four copies of pings | | 28, 28, **39** |
| That, and no copies after recent congestion | 17, **35**, and **72** from [a lost unlink](P52-lost-unlink.md) | 19, 20, 22 |
| Four copies after recent congestion instead | 21, 24, **35** | 20, 21, 23 |
| That, and a near first neighbor | 15, 16, 17 | 21, 23, 24 |

Choosing the first neighbor by the round trips of the join did not help: it chose a join address that was 13 hops away.

**Cost.** A joining box without a neighbor after 30 s sends 16 pings, and links up to 7 s later. A dead neighbor gets 13 to 18 attempts instead of 10, and a distant one up to 300 packets and four times the pings.

**Limit.** A box that knows few members, or has a rare model, can still have a neighbor over ten hops away. Its deadline then holds only with high probability.
