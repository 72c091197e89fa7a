# S47: A revocation could miss a lone box for many minutes

**Found by** a model, when the [searches of P81](P81-few-distant-members.md) shifted the timing of an ignored test of 600 boxes.

**How it showed.** A partition left one box that had a revocation with a distant one that lacked it. The second still lacked it 200 s later.

**Cause.** The holder's [one early sweep](P58-outage-of-all-radios.md) ran, but neither of its two pings arrived. The next sweep was due after minutes.

**Fix.** A sweep has six bursts. A path that loses all six pings still makes the revocation late.

**Cost.** Three times the pings of a sweep. Under 802.11s, after outages of 30 and 40 s that followed a revocation, the catalogs of 600 boxes took 24 and 31 s. Earlier runs had 25 to 30 s.

**Test.** The ignored `changes_reach_scattered_boxes_of_a_large_mesh` failed without the fix.
