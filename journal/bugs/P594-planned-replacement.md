# P594: a planned replacement of a gateway disconnected its zone

**Found** by an independent test, `zones/replaced_gateway_not_admitted`. The other zones never admitted the new box.

**Cause.** The directory listed an invitation only if its zone was unreachable at its creation.

**Fix.** `invite --zone` lists every invitation until its closure. For the zone `main` it does so if the command's box is in another zone.

**Cost.** Each invitation and its closure change the directory. While one is open, a revocation in its zone does too, and so waits for every zone.

**Test.** `moved_gateway_is_replaced_with_an_earlier_invitation`.
