# Boxes with sharing off were chosen as verifiers

A model found this with the case `privacy/non_sharing_verifiers`: with half of the boxes not sharing, 5 of 40 texts were never shared.

**Cause.** Verifiers are ranked among all members with the fingerprint, and such a box never responds.

**Fix.** It declares the hash of its ID as its fingerprint, so that earlier releases leave it out too. Asking all six verifiers (P36) would alone have left about 1 text in 64.

**Test.** `box_with_sharing_off_is_no_candidate_for_verification`. **Cost.** Turning sharing on or off changes the box's membership record, which moves some templates to other verifiers.
