# W1060: A restart or pause in a zone without its cable made a replaced text current again

**Found by** an independent test of the fix of [W403](W403-cut-off-together.md), `zones/restart_renews_removed_zone`.

**How it showed.** A zone was disconnected and removed, and an edit was confirmed. After 15 minutes its boxes flagged their answers. One that then restarted or resumed called the replaced text current, for another 15 minutes.

**Cause.** The grace period of a start also overrode an expired age that the box had just adopted from its quorum.

**Fix.** It now stands in only for an unknown age. The grace period after the last upgrade is unchanged. A site age of over 18 hours is sent as the largest number instead of as unknown.

**Cost.** A started box whose peers all have an expired age flags its answers like them.

**That did not suffice.** The case still failed in three of three runs. It disconnects the zone seconds after its linking, so its boxes never had a site age, expired by their own grace period, and relayed nothing. Such a box now sends the largest age too, and the case passed three of three runs.

**Remainder.** If all boxes of such a zone start together, none has an age, and they are current for 15 minutes. Without that period, every zone would flag its answers after a power cut, until an age had crossed the gateways.

**Tests.** `box_that_starts_in_an_expired_zone_flags_its_text`, `started_box_adopts_the_expiry_of_a_peer_without_a_site_age` and `started_box_adopts_an_expired_site_age_of_any_length`.
