# A dual-stack box listed only its IPv6 address

**Found by** a model that tested the fix of [H16](H16-dual-stack.md): `core3/dual_stack_lists_ipv6_only`.

**How it showed.** Restarted boxes with the default IPv4 socket did not reach their neighbors on `[::]`.

**Cause.** A box lists one address, that which its first peer observes, and it tried an IPv6 join address first.

**Fix.** It tries the IPv4 join addresses first. A box that has joined over IPv6 already keeps that address until two peers report another.

**Test.** `box_tries_its_ipv4_join_address_before_an_ipv6_one`.

**Cost.** A host without IPv4 joins a few seconds later per IPv4 join address.
