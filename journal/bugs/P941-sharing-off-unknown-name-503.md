# P941: With sharing off, an unknown name got a 503 in a mesh without a fault

**Found by** an independent test, `log/sharing_off_unknown_name_503`: 6 and 4 of 12 requests among 20 boxes.

**Cause.** A 404 needs a read that began after the request, and no request may make such a box send. The fix of [W702](W702-sharing-off-404.md) read once per second of the member count, but a request waits only 15 s.

**Options.** The first two were not run.

- Each such box reads every 8 s: over 2 packets/s each, so a dozen among 600 break the limit of 250.
- A period of one second per box with sharing off keeps that limit, but fails from about twelve such boxes on.
- They share the reads of one member, which was chosen.

**Fix.** Such a box polls the first quorum member that responds, every 6 s. A poll makes the member read, at most every 4 s, or 20 s after a failure. The next poll returns the [age](W403-cut-off-together.md) of that read, which proves the absence within about 13 s. No poll depends on a request.
A zone that lists a box of 0.8.0 keeps the periodic reads, and so the 503.

**Cost.** About 30 such boxes among 60 simulated ones added 14.5 packets/s: a third each, and the member's reads. By that rate, 600 boxes reach 250 packets/s with about 75 of them, not counting what those no longer send for sharing; that was not measured.
One dishonest member can now make such a box give a 404 to a name that has yet to reach it.

**Test.** `boxes_with_sharing_off_prove_each_absence_with_few_packets`, also with the first member dead.
