# W68: With most boxes off, a reconnected group inserted a replaced text for minutes

**Found by** a model, with 180 real processes, of which five reached each other, first as groups of three and two.

**How it showed.** The two answered with a replaced text for 43 to over 149 s after the groups had reconnected, in 7 of 32 trials. In the simulator, the last box took 93 to 200 s.

**Cause.** Only the [ring](W3-missed-records.md) joins such groups. After a pass, a box paused as if every member had as many silent successors, for up to nine minutes. But long gaps mean that few boxes are asking.

**Fix.** A box whose silent successors are at least a 32nd of the members does not pause. A long pass counts toward the interval of 18 s, and asks up to 20 successors a second instead of 10, at most one per round trip.
Among 180 members, the last box then had the edit after 13 to 16 s.

Larger groups keep the pause, because under 802.11s each request to a dead box floods twice. Many of their boxes have short gaps, so one soon asks a box of the other group.

**What remains.** From 200 members on, a box that has found no other is [isolated](P81-few-distant-members.md). Without a request, the last took 30 s among 240 members and 41 s among 600.
In a later run of 600, one box that did not yet report `isolated` lacked the edit after 30 s. A request to it waited 58 s and got the edit. That was not traced, and no longer shows: the ignored test of 600 boxes now passes on its two seeds, without a change of the ring.

A pass over 600 silent members still takes 40 s, so two groups of three can miss the 30 s. But such groups hold no quorum of 15, so they confirm nothing, and [flag their answers](W403-cut-off-together.md) within 15 minutes.
A group that can confirm has nine boxes, which a pass meets sooner. With only those and eight groups of four running among 600, each current group had the edit within 7.6 s of reconnecting
(`current_groups_of_a_large_mesh_have_a_confirmed_edit_within_30_s_of_reconnecting`, three seeds).

**Cost.** While most boxes are off, each box of a small group sends up to 20 packets a second to them.

**Test.** `group_has_an_edit_within_30_s_of_reconnecting_while_most_boxes_are_off`. The delays above are from its scenario, without and with the fix. The real processes then took at most 8 s, in 16 trials.
