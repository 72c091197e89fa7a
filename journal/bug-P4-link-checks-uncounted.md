# "At most 3 peers" omitted link checks

A model found this by reading the plan: with dead peers, one prompt sent packets to all 13 of them.

**Cause.** A failed link check or connection counted only for the first block of its transfer, so each further block tried three more holders.

**Fix.** It counts for every block of the transfer.

**Test.** `lookup_sends_packets_to_at_most_three_dead_holders`, which counts the packets' destinations.

**Cost.** If the three best holders are dead and not yet known to be, the prompt is computed although a fourth is running.

**Not changed.** After its first token, a prompt reports its use to two rendezvous boxes, and a new template asks verifiers for a signature. Neither looks for a block, and no
prompt waits for them. Counting them would leave one contact for holders, and none for a verifier. The lab's checkers still count only the requests that arrive (X3).
