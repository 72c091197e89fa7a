# W702: A box with sharing off gave a confirmed template a 404

**Found** by an independent test: 25 and 21 of 30 requests in a mesh of 24 without a fault (`log/sharing_off_confirmed_name_404`), and during an unnoticed outage (`log/sharing_off_outage_404`).

**Cause.** No request may make such a box send a packet, so it slept 75 ms per member and counted that as a proof of absence. Pushes to it take up to 500 ms per member, and none arrives during an outage.

**Options**, of which only the last was run:

- Faster pushes, or a longer sleep, leave the outage.
- A 503 for every unknown name costs no packet, but a mistyped name would never get a 404.
- A read every 10 s at every size gives each unknown name its 404, but 600 such boxes would begin 60 reads a second.
- A period that grows with the mesh, which was chosen.

**Fix.** `is_absence_proven` has no exception: a 404 needs a read that began after the request. A current box with sharing off reads every 1 to 1.25 s per member, counting at least eight members. Requests change neither those times nor the random numbers that they are drawn from.

**Cost**, computed and not measured. All such boxes together begin at most one read a second, and none of them is urgent. An unknown name waits up to 15 s. From about 12 members on it can get a 503 in a healthy mesh, and with 600 it nearly always does. A template that arrives during the wait still ends it at once.

An independent test measured 20 processes, four with sharing off, in one run each. Those four sent 0.8 packets/s each when idle, against 0.1 with 0.8.0, and 2.1 to 2.9 without a quorum, against 0.1 to 0.5.
Without a fault, 6 of 12 consecutive requests for an unknown name got a 503 (P941, `log/sharing_off_unknown_name_503`), and the others a 404 after 5 to 15 s. With 0.8.0 all got a 404 after 1.5 s. [Polls](P941-sharing-off-unknown-name-503.md) have since replaced these reads in an upgraded zone.

**Tests.** `only_a_periodic_read_proves_an_absence_with_sharing_off` also compares the reads with and without requests. `box_with_sharing_off_proves_an_absence_only_with_a_read` failed without the fix.
