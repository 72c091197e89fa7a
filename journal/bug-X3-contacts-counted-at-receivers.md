# The checkers count only the lookups that arrive

A model found this by reading both checkers: they miss link checks, and contacts with dead holders. **They are unchanged,** and no attempt was made.

`lookup_sends_packets_to_at_most_three_dead_holders` counts packets in one scenario, and failed before the fix of P4. A general check must tell a lookup's packets from
the mesh's others, which needs the simulator to tag each packet with the task that sent it.
