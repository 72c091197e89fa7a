# W10: The removal of a name waited for a batch

**Found** by a model that tested 0.6.0, with `operator/named_removal_waits`. 90 s after `template remove`, 196 of 204 boxes
still answered with the template.

**Cause.** A removal is a template record of version 1, so it counted as a new publication and was paced.

**Fix, test and cost.** Those of [L1](L1-edit-lost-in-batch.md): no template record is paced.
`removal_of_a_name_does_not_wait_behind_a_burst` covers the removal itself.
