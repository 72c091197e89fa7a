# P269: A block lacked its signatures for three minutes

**Found by** the fuzzer's `signature_delay`, in seeds 90485 and 91453 with `--routing hwmp`, and later in 102972. In the first, a box withheld a block for 86 s of an allowed 36 s.

**Cause.** Only a newly withheld block or a change of the signers scheduled a repair pass. A prompt's request that failed for a block which was already withheld scheduled none, and blocked further requests for 120 s.
Seed 102972 was not traced separately.

**Fix.** Every template with a withheld block stays in the schedule of [one repair path](../signature-deadline.md), whatever started its last search. That entry has the costs.

**Tests.** The saved cases `failed-request-of-a-prompt-is-not-repeated` and `late-signatures-of-seed-102972`. Both failed without the fix. Seed 91453 passes too.
