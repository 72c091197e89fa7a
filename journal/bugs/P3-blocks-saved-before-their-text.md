# After a power cut, a box advertised saved blocks and refused them

A model found this with the case `storage/advertised_but_not_served`.

**Cause.** The text and certificate reached flash up to 3 s after the blocks, and a failed read of them was never repeated. Without its text, a block cannot be signed.

**Fix.** The library is written before any shared block, failed reads are repeated (S11), and the certificate is completed after the start (P2).

**Test.** `marked_text_is_served_after_a_power_cut_just_after_its_save`. **Cost.** Up to one more small write per group of blocks.
