# P612: One busy box delayed another's new blocks by a minute

**Found by** an independent test, with `catalogs/busy_verifier_delays_catalogs`. A marked text of 1,200 tokens reached the catalogs 61 s after its save if a prompt occupied its first verifier, and after 43 s if two verifiers were off.

**Cause.** A verifier reported a pending signature although its engine did other work. The holder believed that for the whole compute time plus 10 s, counted from its own first token.

**Fix.** A verifier stops reporting that once its job lags by a block. The holder of a long text polls it during the prompt, and asks the next as soon as one is late or silent. See [one repair path](../signature-deadline.md), also for the costs.

**Limit.** A lookup has three contacts, so each further three failing verifiers cost up to 30 s. A verifier of 0.8.0 does not report that it is late.

**Tests.** `busy_or_silent_verifiers_do_not_delay_catalogs`, which failed without the fix, and `idle_verifier_is_the_only_one_that_computes`.
