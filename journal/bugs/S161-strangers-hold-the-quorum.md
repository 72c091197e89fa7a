# S161: Strangers in the quorum could block the closure that expels them

**Found by** a model's reading of the selection of members.

**Cause.** Before the first closure no box is more trustworthy than another, so the holder of the invitation gets seats in proportion to its boxes.
With 7 of 15 it blocked every change. `invite --close --keep` first read that quorum, and the set's replacement waited for the expelled members.
The operator needed `--without-quorum` and then `quorum recover`.

**Fix.** The command selects the boxes to expel first, and reads without them. If the other members are less than a write quorum, the closure revokes the expelled ones,
for which no quorum waits. If they are less than a read quorum, it also recovers the set from the boxes that stay and from the operator's replica.

**Tests.** `first_closure_takes_the_quorum_from_strangers_that_block_it` and `closure_expels_strangers_that_block_the_quorum`.

**What remains.** Until that closure, strangers can block other changes, and give a restarted box an old text, as two members always can. They cannot lose a confirmed change:
it is on the box that the command used, and on the operator's computer.

**Rejected.**

- No set before the first closure. Any three boxes would confirm a change again (L39, L40), for the weeks that an installation takes.
- Fewer seats for boxes that joined late. Five boxes, a first template and then 595 more is an ordinary installation, and looks the same.
- A set of the join addresses alone, or the operator's box in every quorum. One box that is off would then block all reads.
