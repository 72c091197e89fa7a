# X1030: The checker dated a queued summary by the time of its application

**Found** by the fuzzer, as `revoked_contact` in seed 104384 of `6e0bb47a`.

**How it showed.** The revoked node 21 applied summaries of the nodes 15, 16 and 17 at 10,622.072 s, although these had the revocation since 10,611.0 s. The checker allows a packet 10 s.

**Cause.** The three were paused during the revocation, and resumed at 10,610.892 s, when the node 21 started too. A resumed box exchanges summaries at once, and the threat model allows that until it has met the revocation.
A started box queues summaries until its gate opens, or for 10 s after its mesh has loaded. No member answers a revoked box, and its flash took 126 ms per operation, so it applied all three at the same instant, 11.2 s after its start.
The trace has no send times. They follow from the pause, and from the transport's refusal of every summary to a box whose revocation it has.

**Fix.** The first summaries that the revoked node applies within 60 s of a start are excused if their sender got the revocation after that start. Later ones, and lookups, are checked as before.

**Test.** `first_summary_of_a_started_node_is_excused_only_if_its_sender_was_uninformed_since`.
