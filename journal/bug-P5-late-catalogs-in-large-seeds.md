# P5: Catalogs take over 30 s in a connected mesh

The fuzzer found this in the 600-node seeds 3003, 1098 and 1027. All three later passed by chance, so a model repeated the cases on cached meshes with their start shifted,
and logged each packet's route and fate with a temporary patch. Seed 3003 then failed in three of five runs, with catalogs after 47, 105 and 149 s.

| Cause | Fix | Test |
| --- | --- | --- |
| A joining box's first neighbor is a random member, and a rare model's neighbors are at any distance. Over 8 to 15 lossy hops, 2 to 10 % of the packets arrived, and a delta had 19 attempts | From the fourth attempt, a neighbor whose probe time allows about eight hops gets up to 16 copies of each attempt, and sends as many of its response | `distant_neighbor_is_current_after_its_path_becomes_lossy` |
| The pings after a timeout were as few | They have those copies for 10 minutes | `distant_neighbor_is_current_after_a_heal` |
| Six lost record pushes, or a fetch's timeout, marked a neighbor unreachable, and each delta then had one attempt | Only the timeout of an exchange shortens the next | `timeout_of_another_service_...` |
| With many silent neighbors, each had 10 attempts, whatever its path. A lossy relay loses all 10 once in 3,900 times, and three lossy hops once in 240 | Each has 13, and up to 18 with evidence of loss or distance | `neighbor_behind_a_lossy_path_...` |
| A box whose periodic comparisons were lost counted as unheard, and repeated its summaries every 15 s | A pong or a summary's response shows that it is heard | `distant_neighbor_is_current_after_a_heal` |

**Failed attempt.** Choosing the first neighbor by the round trips of the join. Often only the join address had a sample, and it was 13 hops away.

**Cost.** A dead distant neighbor gets about 300 packets for its first delta, and up to 12 small pings a second for 4 minutes, then fewer. A box shares 48 copies among its distant neighbors, and sends none in congestion.
