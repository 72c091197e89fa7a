# A restarted box without a third box sent a revoked one its summary

**Found by** a model that tested an earlier release; see [revocation](../revocation.md).

**How it showed.** Ten seconds after its start on an old disk, a box that reached only a revoked box sent it a Bloom filter of its shared blocks.

**Cause.** A deliberate exception, because two connected neighbors owe each other their catalogs within 30 s. The box cannot tell the two cases apart: its disk and every packet that it gets are the same.

**Fix.** The exception is removed. Such a box serves its only peer no block, so its summary could only cause a failed fetch. A box that lost its records also asks its saved neighbors for revocations, which it had found only through their summaries.

**Test.** `revoked_box_gets_no_summary_from_a_restarted_box_without_a_third`, `both_boxes_of_a_mesh_of_two_get_catalogs_after_a_power_cut`.

**Cost.** In a mesh of more than two, a restarted box and its neighbor have no catalog of each other until it has reached a third member. The catalog check excuses that period, which it derives from the injected faults.
A first attempt left late catalogs in four of 120 seeds, and was undone. When it was repeated, three such seeds remained, all because the check excused only the restarted box's own summary, although one exchange carries both. Seeds 0 to 299 then passed.

## What no protocol can close

Boxes that all missed a revocation, and reach no box that has it, serve the revoked box. Take the run in which the operator revoked nothing, and all else is equal: each of these boxes has the same disk, clock and packets in both runs, so it acts the same.
To refuse in one it must refuse in both, that is whenever it reaches no quorum of the building. A revocation needs only three cards, so that quorum would be all members but two, and three boxes that are off would stop all sharing and all edits.
With the [fixed quorum](../quorum.md), it would be a read quorum. Every part of a building that is cut off from it would then stop sharing, so this is a limit of the threat model.
Certificates that expire would only bound the time, and need clocks and an operator who is always present.
`known_issue_boxes_that_all_missed_a_revocation_give_the_revoked_box_nothing` shows this case, and is expected to fail.
