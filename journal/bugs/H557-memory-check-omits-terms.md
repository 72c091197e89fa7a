# H557, H560, H561: The memory check accepted what could not fit

**Found by** independent tests.

| Case | The check omitted |
| --- | --- |
| `install/raised_context_is_killed` (H557) | The system, and the context's coded form: 21.3 KB per token instead of 15.2 |
| `models/k_quant_memory_check` (H560) | That the backend expands a K-quant's scales, by up to 11 % of the weights |
| `models/hybrid_model_memory_check` (H561) | All state, if the first layer has no attention |

**Cause.** The check had formulas of its own, and ran after the weights were allocated.

**Fix.** [One budget](../memory-budget.md). It takes the sizes from the backend that will allocate them, before it does so. A refusal names the longest context that fits.

**Cost.** A configuration that only fitted while its context stayed short now fails the start.

**Tests.** Those cases, `refusal_names_the_longest_context_that_fits`, `system_takes_its_share_of_a_machine_or_of_a_shared_cgroup`, and `kvmesh-llama`'s `tests::memory`.
