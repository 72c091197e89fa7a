# P616: After `kvmesh reset`, former neighbors missed the box's new blocks

**Found** by an independent test, `catalogs/reset_leaves_one_sided_neighbors`. Among 40 boxes with 8 neighbors each, four still listed the box, which did not list them.

**Cause.** `reset` erased `state/neighbors`. The new search relinked only the former neighbors that it met, and neighbors exchange nothing while their summaries are unchanged.

**Fix.** `reset` keeps the two files of the neighbors. They hold IDs, addresses and probe times, and nothing about the resident. A new enrolment still erases them.

**Rejected.** A new member record after a start without those files would reach every former neighbor, but also every other box. Twenty such records [take 0.3 %](../airtime-budget.md#no-physical-limit-explains-the-rest) of a channel for 15 minutes.

**What remains.** A box whose files are lost or restored from an old card cannot know who lists it. It [finds most of them again](../airtime-budget.md#the-neighbors-share), and each other one links again with its own next summary update.

**Cost.** None. A reset no longer causes a search.

**Test.** `reset_keeps_the_neighbors_but_a_new_enrolment_does_not`.
