# H40: Cached templates waited up to 60 s after a power cut or an outage

**Found by** a model, on real processes of 0.7.0. The lab's client selected no template, so no published figure had shown it.

**How it showed.** After a power cut from which three of 600 boxes did not return, the TTFT had a p50 of 19 s and a p90 of 55 s. With failing Wi-Fi, a third to a half of the prompts waited over 5 s.

**Cause.** Three silent members could be all holders of an edit, so a starting box waited a minute for them. That is nearly always so in a large building. A box that noticed an outage waited for its end.

**Fix.** [A quorum read](../quorum-reads.md) needs 8 of 15 fixed members, whichever other boxes are off. During an outage a request waits for one read, and the response says that the box is not current. That entry has the measurements.

**Tests.** `members_that_stay_off_after_a_power_cut_delay_no_request`, `request_during_an_outage_waits_for_one_read`.
