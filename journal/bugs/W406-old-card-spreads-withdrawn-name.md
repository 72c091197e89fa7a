# W406: a restored card spread a withdrawn name

**Found** by an independent test, `quorum/old_card_spreads_withdrawn_name`. Two boxes that were cut off with it inserted the text, and reported it as current.

**Cause.** A starting box sent its own texts before it had read the quorum. It was not current, but its receivers were.

**Fix.** A box withholds the texts of the namings that it has loaded from flash until a quorum read ends. See [the design](../withheld-texts.md).

**Cost.** An unconfirmed name spreads after a restart only once its box has a quorum. The entry still spreads, so a request for that name waits for the text, and gets a 503.

**Test.** `old_disk_sends_a_withdrawn_text_to_no_box`, and `unconfirmed_text_spreads_after_a_restart` for the release.
