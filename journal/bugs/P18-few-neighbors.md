# P18: A slow box stayed with few neighbors

A model saw it in [an audit](../audit.md#first-pass-of-060), on a box that ran under strace. In the simulator, a box with a slow link ended below a third of its `neighbor_count`
for good in seven of nine meshes of 60 to 200 boxes, once with one neighbor.

**Cause.** Such a box is every neighbor's worst, so each faster box that searches later displaces it. It proposes to each measured peer only twice per search,
and searched again only if a peer had left a probe unanswered.

**Fix.** A box below that third always searches again, after 5 s and then at doubling intervals of up to an hour. All nine meshes end at or above the minimum.
While a whole mesh forms, the box can still be below it for a few minutes.

A box that gave such a neighbor a reserve slot also replaced it with an ordinary peer, often within a second. Its costliest neighbors now keep those slots.

**Tests.** `slow_box_replaces_the_neighbors_that_it_loses_to_faster_boxes`, `ordinary_peer_does_not_take_over_a_reserve_slot`. **Cost.** Up to 80 measurements per search.

A box that restarts without its state and regains eight neighbors skips its search [on purpose](../control-traffic.md). The others return with their next update.
