# W1060: A restart or pause in a zone without its cable made a replaced text current again

**Found by** an independent test of the fix of [W403](W403-cut-off-together.md), `zones/restart_renews_removed_zone`.

**How it showed.** A zone was disconnected and removed, and an edit was confirmed. After 15 minutes its boxes flagged their answers. One that then restarted or resumed called the replaced text current, for another 15 minutes.

**Cause.** The grace period of a start also overrode an expired age that the box had just adopted from its quorum.

**Partial fix.** It now stands in only for an unknown age. The grace period after the last upgrade is unchanged. A site age of over 18 hours is sent as the largest number instead of as unknown.

**Cost.** A started box whose peers all have an expired age flags its answers like them.

**Open.** The case still failed in three of three runs with this fix, although the simulated test passes. The case disconnects the zone seconds after its linking, and the test after 300 s. So its boxes probably never had a site age, expired by their own grace period, and relayed nothing; that was not verified. A box would then have to report an expired grace period too.

If all boxes of such a zone start together, none has an age, and they are current for 15 minutes. Without that period, every zone would flag its answers after a power cut, until an age had crossed the gateways.

**Tests** of the fixed part. `box_that_starts_in_an_expired_zone_flags_its_text` and `started_box_adopts_an_expired_site_age_of_any_length`.
