# A restarted box without a third box sends a revoked one its summary (open)

**Found by** a model that tested an earlier release; see [revocation](revocation.md).

**How it showed.** Ten seconds after its start on an old disk, a box that reaches only a revoked box sends it a Bloom filter of its shared blocks.

**Cause.** The box cannot tell that run from one in which its only peer is a member, and is owed the catalog within 30 s: its disk and every packet that it gets are the same. Likewise, boxes that all missed a revocation, and reach no informed box, cannot know of it.

**Fix.** None. Withholding the summary was tried, with a catalog check that excused each restarted box until it had reached a third. Four of the seeds 0 to 119 then still had late catalogs, by 2 to 268 s, against none of 300 before. Their causes were not traced, and the change was undone.

**Test.** `known_issue_revoked_box_gets_no_summary_from_a_restarted_box_without_a_third`, which is expected to fail.
