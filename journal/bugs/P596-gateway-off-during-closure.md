# P596: a gateway that was off during `invite --close` was no gateway afterwards

**Found** by an independent test, `zones/returning_gateway_not_listed`. The other gateway's failure then disconnected the zone.

**Cause.** The entry that dropped the invitation listed only the boxes that responded.

**Fix.** It also lists the one box of that invitation whose record has a silent gateway's address. Only a closure does that, because a box chooses the address in its record.

**Cost.** None. A silent gateway whose record has another address, such as that of its Wi-Fi, is still listed only by the next command that it responds to.

**Test.** `gateway_that_is_off_during_the_closure_is_listed`.
