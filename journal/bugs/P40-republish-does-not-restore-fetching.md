# After the office box was revoked, `republish` did not restore fetching

A model found this with the case `operator/republish_does_not_restore_fetching`.

**Cause.** An advertisement counted as current while its signatures matched the state, even if a signer was revoked. So the successor's signature never reached the holders.

**Fix.** It is replaced if its signatures would not be accepted, and the advertiser has some that would.

**Test.** `published_text_is_served_after_its_origin_is_replaced`.
