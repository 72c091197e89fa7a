# P15: A change found no quorum among 10 running boxes of 202

**Found** by a model that tested 0.6.0, with `records/no_quorum_among_running_boxes`.

**Cause.** Four peers were tried at a time, each with six attempts, so a minute covered few members.

**Fix.** Members are pinged first, for at most 6 s. While too few respond, the number of pinged members doubles every second, with at most 128 at once.

**Test.** `change_finds_the_few_running_boxes_of_a_large_mesh` in `kvmesh-net`.

**Cost.** A command on a box that is cut off pings every member.
