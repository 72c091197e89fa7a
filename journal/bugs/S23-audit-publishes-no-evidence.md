# A failed audit published no evidence after an overlapped fetch

A model found this with the case `privacy/audit_publishes_no_evidence`.

**Cause.** A partly computed block has the box's own header, which is no evidence. The fetched headers were compared afterwards, and skipped because their signers were blocked by then.

**Fix.** They are compared first. A job that has none downloads the signers' headers.

**Test.** `failed_audit_blocks_no_signer_of_the_correct_base_and_publishes_evidence`.

The fuzzer's seeds 499 and 620 found a mistake in the first version: a box that had signed an ancestor requested headers from itself.
