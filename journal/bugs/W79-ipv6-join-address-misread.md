# W79: An IPv6 join address lost its last group

**Found by** a model, with two boxes in network namespaces. `kvmesh invite --join-address fd00::1:2` wrote `[fd00::1]:2` into the invitation, so no box could join.

**Cause.** An address with a letter went to the resolver, which takes the digits after the last colon as a port.

**Fix.** The resolver gets only what is no IP address. Brackets without a port are accepted too. An invitation with a wrong address must be replaced.

**Test.** `last_group_of_an_ipv6_join_address_is_no_port`.
