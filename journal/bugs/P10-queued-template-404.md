# P10: A confirmed template got a 404 while it waited for a batch

**Found** by models that tested 0.6.0, with `network/queued_template_after_restart`, `network/queued_template_after_shrinking`
and `upgrade/mixed_mesh_404`.

**Cause.** A box looked for a queued template only if it had seen the burst since its start, listed 200 members, and reached a
batcher of 0.6.0.

**Fix and cost.** Those of [L1](L1-edit-lost-in-batch.md): templates are not queued, so no lookup is needed.

**Tests.** `template_of_a_burst_reaches_every_box_at_once` and `template_of_a_burst_spreads_after_the_batcher_and_the_publisher_fail`.

**A lookup is needed after all.** In the audit's `bulk-publication`, 2 of 80 requests just after a confirmation got a 404, because the text was still in flight. In a large mesh, within a minute of any publication, a request for an unknown
template catches up with a quorum, for at most 15 s. A box with sharing off only waits. The test is `request_finds_a_confirmed_publication_of_a_series_before_its_batch`.
