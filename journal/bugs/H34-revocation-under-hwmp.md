# H34: A revocation congested a mesh of 1,000 boxes under 802.11s

**Found by** a model, in the simulator with `--routing hwmp`, while it looked for other triggers of [H20](H20-power-cut-under-hwmp.md).

**How it showed.** Ten seconds after a revocation in an idle mesh, the boxes sent 15,000 packets/s and got no response. The run was stopped then. 600 boxes recovered, at 72 floods a second.

**Cause.** Within 10 s, every box offered the revocation to its successor and to eight random neighbors, some of them out of radio range. Their floods filled the channel, and the silence made each box ask all members.

**Fix.** In a large mesh, a box asks its eight nearest neighbors first. The period over which the boxes begin grows with the mesh up to 1,000 members instead of 600.
The same run then had at most 72 floods a second, over 10 s, and ended without a violation.

**Test.** `revocation_takes_about_one_path_discovery_per_box`: 330 floods among 200 boxes, and 445 with random neighbors.

**Cost.** Among 1,000 boxes, the offers begin up to 10 s later. A box asks 66 members per round instead of 40 to make up for that.

**Remaining risk.** These offers are not paced by responses, as first contacts are. With a fifth of 600 boxes off, the floods peaked at 96 a second, and the mesh recovered.
