# X2: The checkers excused every removal that a node reported

**Found by** a model, by reading. It hid [L14](L14-recomputation-deletes-blocks.md).

**Fix.** Both checkers require a cause: injected damage, a disk fault, a possible loss of trust, or a full cache. Before L14's fix, that failed 5 of the fuzzer's seeds 0 to 59. It also found [L33](L33-lab-omits-key.md).

**Tests.** `a_missing_file_is_reported_unless_it_was_removed_or_wiped`, `a_revocation_excuses_no_removal_on_a_node_that_fetched_nothing` and `tests/test_audit_removals.py`.

**Limit.** A trace does not say whose signatures a block rests on. After a revocation or forgery, the lab excuses the blocks that a node saved after another had received a request from it, and the audit excuses all.

Its report in seed 1252 was right: see [L46](L46-undeleted-file-evicts-blocks.md).
