# P615: While a second invitation was open, admitted boxes' copies were in no catalog

**Found by** an independent test, with `catalogs/open_invitation_withholds_copies`. With 6 admitted and 18 unadmitted boxes, up to four withheld their copies of half of the marked texts for over four minutes.

**Cause.** Rendezvous boxes are ranked among all members, and verifiers among the admitted ones. An unadmitted box advertised a signature that does not count, and a box that copied the text asked nobody else.

**Fix.** A withheld copy takes [one repair path](../signature-deadline.md), as for [P613](P613-growth-withholds-named-templates.md), at the same cost. The ranking is unchanged, because boxes of 0.8.0 must agree on it.

**Test.** `copies_are_served_while_unadmitted_boxes_advertise_their_text`, which failed without the fix.
