# H41: A box that had missed an unrelated name refused a current template without end

**Found by** a model, on real processes of 0.7.0: 7 of 7 requests in 450 s got a 503 after 60 s.

**Cause.** The box reached one restarted peer. The revocation gate let that peer list only tags of its versions. The box saw that it lacked some change, but not which, and so refused every template.

**Fix.** Entries hold only hashes, and pass the gate. A request computes the hash of its own name, and waits only if the entry in effect for that name lacks its text. See [the quorum read](../quorum-reads.md).

**Test.** `box_that_missed_an_unrelated_name_and_reaches_one_peer_answers`. Its first version found that a request at the instant of the 60 s limit prolonged the failed read, and waited another 1.8 s.
