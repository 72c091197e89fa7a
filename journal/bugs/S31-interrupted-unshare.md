# After a crash during `unshare`, the text stayed marked

A model found this with the case `operator/interrupted_unshare_keeps_serving`: the name was gone, so the command could not be repeated, and the text was still served.

**Cause.** The list of names was saved before the withdrawal.

**Fix.** The withdrawal is saved first.

**Test.** `failed_unshare_can_be_repeated`. **Cost.** None.
