# P427: During an outage, every request for a template waited 1.8 s

It was a recorded cost of [the quorum read](../quorum-reads.md), and permanent on a revoked box.

**Cause.** A box cannot know that its network is back without asking, and it gave each such read the whole timeout.

**Fix.** Once a request of this outage has waited in vain, a later one sends a new attempt, and stops waiting after 0.5 s without a packet of any member. Any packet restores the full wait. The prefill runs meanwhile.

**Rejected on paper.** No wait at all: a request right after the reconnection would get a replaced text, which existing tests forbid.

**Cost.** In the seconds until a box notices its reconnection, a request gets a flagged answer if the first response takes over 0.5 s. Behind a one-way partition, a box hears others, and still waits 1.8 s.

**Test.** `later_requests_of_an_outage_wait_briefly_and_still_notice_its_end`.
