# P1110, P1111: Packets that waited for the address of a dead box counted as a stall

**Found** by an independent test with real sockets, `network/dead_peers_delay_signatures` and `network/dead_neighbors_delay_edits`. It came with [backpressure](../backpressure.md). The simulator has no ARP.

**How it showed.** With 3 of 14 boxes off, a publication took 23 to 31 s instead of 1 s. A restarted box whose six neighbors were off got an edit after 64 s instead of 3 s.

**Cause.** Packets to a dead box stay in the send queue for 3 s. A packet that left within `sendto` never showed as a shrinking queue, and the ping that should have told the difference went to a dead neighbor.

**Fix.** Only a message that is still queued after its call can begin a stall, and one that is not ends it. Its direct peer must have been heard within 8 s. The ping goes to the last sender of 30 s, if possible a direct peer.
That alone left a box without a signal while it heard nobody, and the test of H463 failed with 4,200 packets/s. So 32 messages of which none leaves are a stall too. Before that last rule, the case of H264 had a catalog of 47 s, and boxes without neighbors at its end. No run of 600 boxes followed it.

**Cost.** A sweep among boxes that are nearly all off, or a ping to a last sender that has just failed, can still cause a false stall of 3 s.

**Tests.** `packet_that_leaves_at_once_ends_a_stall`, and both scripts.
