# After `--stage` and `activate`, boxes advertised the template and refused it

A model found this with the case `history/no_fetch_after_activation`: 11 of 20 requests fetched nothing, and waited 23 s instead of 4.

**Cause.** A box keeps one certificate per template name, so a staged text was computed but never signed, and the activation queued no job for blocks that were already held.

**Fix.** A staged text is signed and advertised under an ID of its own, and the activated text inherits that certificate. Signing at the activation, as the report suggested,
would have left the blocks unservable for the whole time of staging (P33). And a holder that must refuse a block that it has completes its certificate at once, whatever the cause.

**Test.** `activated_text_is_served`. **Cost.** One more advertisement per staged edit.

## Blocks without their second signature

**Cause.** The summary followed the store, so it listed a block before its second signature, after a signer's revocation, and in a mesh of two.
A holder also offered a marked template's certificate for the blocks of its published base, which every requester rejects.

**Fix.** `servable_blocks.rs` passes a saved block to the summary only while a certificate makes it acceptable, by the rule that uploads use. The trace reports `block_withheld` and
`block_servable`. After a start, the certificates are read ahead of the blocks' verification.

A refused request had triggered the repair of a certificate, and an unlisted block gets no requests. The new test showed the consequence: after an invitation's closure,
no copy of a published text became servable. So an origin announces its signature again after a closure, and a box takes lost signatures from the advertisement by itself.

An origin also left its copy of a new publication staged for a random delay, during which no box knew a holder. `published_state_can_be_fetched_one_computation_after_its_publication`
had passed only with a short delay. The origin saves that copy at once.

**Tests.** `block_is_advertised_only_after_its_second_signature`, which was an expected failure, `summary_follows_a_closure_and_the_revocation_of_an_origin`, and
`signed_blocks_are_advertised_in_time_after_a_restart_on_a_slow_card`, which guards against a regression.

**Cost.** A block's 30 s count from its second signature if that is later than its save, and it then needs a delta of its own. A block that loses its signatures stays listed
until the next addition, or for 1 to 2 s per member: 600 immediate deltas would be 28,800 packets.

## The check (X6)

`withheld_block` fails if a neighbor receives summary bits that only a withheld block explains. A holder could evade the catalog deadline by withholding everything, so
`advertised_block_served` requests saved blocks at the end of each fuzz case, and judges the response as a prompt would: exactly the blocks that were reported as servable must be served.
`advertising_a_block_without_its_signatures_is_reported` and `refusing_a_servable_block_and_withholding_a_served_one_are_reported` inject each violation.
Seeds 0 to 199 passed, with 9,459 such requests. No check bounds the time to a signature, except in the scenarios of `serving.rs`.
