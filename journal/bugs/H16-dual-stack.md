# One box that listened on `[::]` disconnected an IPv4 mesh

**Found by** a model that tested 0.6.0: `network/dual_stack`.

**How it showed.** The other boxes had one neighbor each, and a publication found no quorum.

**Cause.** That box reported sources as IPv4-mapped addresses, which the others signed into their membership records and could not send to.

**Fix.** The socket converts mapped addresses in both directions, and a box replaces a mapped address in its own record.

**Test.** `ipv4_mapped_addresses_are_reachable_and_never_reported`.
