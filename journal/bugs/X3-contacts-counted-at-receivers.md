# The checkers counted only the lookups that arrived

A model found this by reading both checkers: they missed link checks, and contacts with dead holders.

**Cause.** They counted the receivers' `lookup_received` events. Packets are encrypted, so nothing else told a lookup's packets from the mesh's others.

**Fix.** A task runs under its lookup's ID, which the simulator passes on to every task that it spawns. The simulated socket records each destination of such a task's packets,
whatever their service and whether they arrive. `peer_limit_by_packets` allows three per lookup, for all its blocks together.

**Test.** `a_fourth_destination_is_reported_although_no_packet_arrived`. With reports and signature requests unlimited, as before P4's fix, fuzz seed 1 fails the check.

**Limits.** The node's code chooses which tasks get the ID. The packets of a reused QUIC connection have the ID of the lookup that opened it, so such a request counts only
if it arrives or follows a link check. Runs with real processes still count only the requests that arrive.
