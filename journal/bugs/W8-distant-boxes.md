# A constant latency counted as congestion

**Found by** a model that tested 0.6.0: `operator/distant_edit_delay`.

**How it showed.** With 100 ms between two groups of boxes, an edit of 22 KB took 114 to 185 s.

**Cause.** The queueing delay was the round-trip time less the shortest to any peer, so downloads over a long path were throttled.

**Fix.** A peer has its own base time, up to 1 s, once three round trips that do not overlap were within 5 % of its shortest. A plain minimum per peer would hide congestion at each first contact.

**Test.** `constant_latency_between_two_groups_does_not_throttle_edits`.

**Failed attempt.** Taking any three equal round trips hid a steady queue, which two tests of the transport showed.
