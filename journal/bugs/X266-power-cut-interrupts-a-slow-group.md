# X266: The checker expected a group's writes to end within 5 s of its eviction

**Symptom.** `kvmesh-lab fuzz --routing hwmp --seeds 68678..68679` reported the removal of a saved block within the budget.

**Cause.** The node evicted the block for a group of copies, on flash with 194 ms per operation. The power failed 5.6 s later, 0.2 s after the group's eighth write, so the trace lacked the writes that would have exceeded the budget.
Without that power cut the case passes. The checker excused an eviction only if a stop followed within 5 s.

**Fix.** That period also lasts until 2 s after each write that ends in it, for at most the group's 30 s.

**Test.** `a_stop_excuses_an_eviction_only_while_its_group_is_being_written`. The seed needs `hwmp`, and so is no saved case.
