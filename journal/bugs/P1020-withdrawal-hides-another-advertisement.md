# P1020: One advertiser's withdrawal hid another's advertisement

**Found by** `copy_that_prompts_interrupted_for_hours_is_made_once_the_box_is_idle`, once [copies of a local text](../order-of-copies.md) started without a delay. A box lost a template's advertisement at the first maintenance, and never made its copy.

**Cause.** The index kept one advertisement per template, the last to arrive. If its signer withdrew it, the template was gone, although another box still advertised it. That box saw no reason to publish again.

**Fix.** The index keeps each slot's advertisement, and falls back to a remaining one.

**Cost.** Memory for the duplicates, and a scan of the slots when a template's advertisement ends.

**Test.** `withdrawal_by_one_of_two_advertisers_leaves_the_other_advertisement`. The first test passed with the fix, and that delay has since returned. The second advertiser was inferred, not traced.
