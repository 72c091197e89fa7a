# P613: After a new batch of boxes, most copies of a named template were in no catalog

**Found by** an independent test, with `catalogs/growth_withholds_named_templates`. After a mesh grew from 3 to 40 boxes, 33 or 34 withheld their copies of some templates for minutes.

**Cause.** An advertisement has only its advertiser's signature, which stops counting once six new members outrank that box. Only a box that had marked a text asked the new verifiers, and no box marks another's named template.

**Fix.** Any template with a withheld block takes [one repair path](../signature-deadline.md). A few boxes ask the verifiers, and the others a neighbor that lists the block.

**Cost.** Each such copy takes a request and a delta. A copy whose text is no longer advertised, named or marked on its box is left alone, because a request would have a withdrawn text advertised again.

**Test.** `copies_of_a_named_template_are_served_after_new_boxes_displace_its_verifiers`, which failed without the fix.
