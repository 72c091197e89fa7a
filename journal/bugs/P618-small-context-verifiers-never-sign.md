# P618: A long marked text was never signed if its first three verifiers had a shorter context

**Found by** an independent test, with `catalogs/small_context_verifiers_never_sign`. Two of seven boxes had a context that fitted five texts, and four of those stayed in no catalog.

**Cause.** The holder counted every response towards its three verifiers. A verifier also reported a pending signature for ever, because each poll started the failed text pull again.

**Fix.** Only a verifier that has signed counts, so all six are asked. A failed verification is reported as such for 10 s.
A holder that is a verifier itself then asks three other neighbors, since any member can be a marked text's origin. The signatures that a box accepts are unchanged.

**Cost.** Each retry sends the text to up to eight boxes instead of three. See also [one repair path](../signature-deadline.md).

**Limit.** If none of the six verifiers has a context that fits a text, it is not shared. Member records have no context length, and boxes of 0.8.0 would refuse a signature of another ranking.

**Test.** `verifiers_with_a_short_context_are_skipped`, which failed without the fix.
