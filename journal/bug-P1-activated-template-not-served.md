# After `--stage` and `activate`, boxes advertised the template and refused it

A model found this with the case `history/no_fetch_after_activation`: 11 of 20 requests fetched nothing, and waited 23 s instead of 4.

**Cause.** A box keeps one certificate per template name, so a staged text was computed but never signed, and the activation queued no job for blocks that were already held.

**Fix.** A staged text is signed and advertised under an ID of its own, and the activated text inherits that certificate. Signing at the activation, as the report suggested,
would have left the blocks unservable for the whole time of staging (P33). And a holder that must refuse a block that it has completes its certificate at once, whatever the cause.

**Test.** `activated_text_is_served`. **Cost.** One more advertisement per staged edit.

## What is not done

A block still enters the summary when it is saved, which can be before its second signature. Withholding it until then would break the promise that a new block is in the
catalogs within 30 s, because a verifier needs as long as the origin to compute a text. This was argued, not built. So a request in that interval is a miss, which the expected failure
`block_is_advertised_only_after_its_second_signature` shows. And
no checker asks a box for what it advertises (X6).
