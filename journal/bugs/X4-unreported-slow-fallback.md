# The fallback check depended on the node's own report

A model found this by reading the checkers: a node that waited for a failed fetch, but traced no `fetch_abandoned`, passed.

**Fix.** The lab takes every request that a peer received, or the simulator saw, for a fetch that may have failed. From then on, the client may wait 2 s longer than computing takes.
That needs a known engine speed and a policy that computes while it fetches, so it does not apply to real models or the sequential baselines.
The audit requires computation within 2 s of the injected stop of a holder that had received the request. It still takes the start of that computation from the requester's trace.

A model that reviewed this check also found an excuse too broad: any disk fault, or any earlier loss of trust, excused a restart that the node reported. It now uses the fuzzer's
`is_restart_justified`, which needs an injection against the very signer that the prompt lost.

**Tests.** `a_slow_fallback_is_reported_without_any_event_of_the_requester`, `only_a_justified_restart_excuses_a_slow_fallback` and `test_slow_fallback_needs_no_report_of_the_requester`
each inject a violation, and have a case that passes. Fuzz seeds 0 to 199 found no new bug.

Seed 716 later showed a mistake in the new check. It placed a restart at the prompt's start plus its discarded time, which is too early if the prompt was suspended in between.
It now subtracts that time instead: `a_justified_restart_excuses_its_runs_on_both_sides_of_a_suspension`.
