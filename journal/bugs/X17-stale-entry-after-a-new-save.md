# X17: A stale entry counted as a damaged block after a restart

**Found by** the fuzzer, in seed 7005 with 600 nodes.

**Cause.** The checker was wrong. The node had removed the damaged file after its restart, saved the block again, and lost that file later. Its summary then had a stale entry, which is legal.
After 60 s, the checker attributed that entry to the first file.

**Fix.** Of a block's files, only the one that was saved last can be the offender.

**Test.** `stale_entry_of_a_damaged_block_is_legal_only_after_a_new_save`, which failed before. It also requires a violation if the summary precedes the new save.
