# P1041: A prefill that was suspended during its reads waited twice for the card

**Found** when the periodic reads of [W403](W403-cut-off-together.md) shifted the case `resumed-prefill-waits-for-a-save`: 0.52 s of delay on flash with 181 ms per operation. Without them, ten other seeds of that case had 0.2 to 0.4 s.

**Cause.** The prompt waited for one operation in flight at its arrival, and for two more at its resumption. Its deferral began only when its preemptor had finished.

**Wrong guess.** That the order of random draws had moved the case. It failed as before with the former order.

**Fix.** A prefill whose next block is a cached one of a template keeps the background operations deferred while it is suspended. Uploads continue.

**Cost.** Meanwhile each background operation is up to 3 s later.

**Test.** That case.
