# W403: Boxes that were cut off together called a replaced text current without end

**Found by** a check under power losses, with six replaced texts during a partition. It was a stated limit of 0.8.0.

**Cause.** A box noticed an outage only if it reached no member. One side of a partition hears itself, and a zone without its cable even has its own quorum.

**Fix** (`kvmesh-log/src/currency/freshness.rs`). A log that has merged with a read quorum has every change confirmed before that read, and so has each log that merges with it later.

- The quorum's members read when they know of no read in the last 180 to 225 s.
- The responses to comparisons and listings carry the age of the latest read that the log includes. The receiver adopts it once it has the sender's entries, and counts from its own request, so no relay lowers an age and no clocks are compared.
- A second age counts from a read of the first zone's quorum. Only that zone takes part in every confirmation, because a command can remove any other ([W550](W550-removed-zone-stays-current.md)). Its gateways read too, and their responses to other gateways carry that age.
- If either age exceeds 15 minutes, responses, the page and `doctor` say that the box is not current, and an unknown name gets a 503. No request waits for that, and rollouts and gateways continue.

| Case | Behavior |
| --- | --- |
| A zone lists a box of 0.8.0, even a dead one | No expiry and no periodic read there, until 15 minutes after the last upgrade. Its gateways count as up to date. A box of 0.8.0 gets the messages of its release |
| Sharing off | The ages and reads depend on no request |
| One or two boxes | The members' own reads renew the ages |
| A start, an old or blank card, a pause | The box has no age, because a suspend stops the clock. It reads as before, and has 15 minutes to learn the site's age. That period is not relayed |
| A dishonest member | It can report a low age, which restores the behavior of 0.8.0. It cannot raise one |

**Options that lost,** on paper:

- Every box reads every ten minutes: one read a second among 600, or over 20 packets/s of the 30 that are left.
- A box whose age passes ten minutes reads for itself. Then a pulled cable makes 600 boxes read within minutes, and silence must not raise the rate of requests.
- The age of one member proves no quorum. The age of a read does.
- An age in a request would double the rate of spreading, but its receiver cannot bound the request's delay.
- Requiring every other zone would flag the whole site whenever one building has no power.

**Cost.** Up to seven bytes in each such response, and at most one read per member of the quorum every three minutes. An idle building of 600 sends 1.5 packets/s beyond its comparisons, these reads included.
Among 600 simulated boxes in closed groups of ten, with 2 % loss and three edits, the highest age in half an hour was 510 s (one seed).
If most of a quorum, the first zone or all of a zone's listed gateways are off, the others flag their answers after 15 minutes, although no change can be confirmed. They cannot tell that from a partition.

The periodic reads shifted a case of the fuzzer, which showed [P1041](P1041-suspended-reads-wait-twice.md).

**What remains.** The 15 minutes. In a zone without its cable they [start again](W1060-restart-in-an-expired-zone.md) for a box that starts or resumes, unless a peer has a site age. A new gateway relays ages only once a command has listed it. A former set that a [recovery](../quorum-evidence.md#what-remains) has replaced renews its own side.

**Tests.** `side_without_a_quorum_flags_its_text_without_a_wait_until_it_reconnects` and `zone_without_its_cable_stops_calling_its_text_current` fail without the expiry.
`no_history_makes_an_age_lower_than_the_true_one` checks all histories of six events, and `ages_of_a_connected_mesh_stay_below_half_of_the_limit` a healthy mesh.
