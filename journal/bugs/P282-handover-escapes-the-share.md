# P282: A handover escaped a member's share of background compute

**Fixed.** `one_off_templates_of_one_member_take_a_bounded_share_of_the_background_budget` failed after an unrelated change of timing: one box computed for 750 s, against a limit of 740.

**Cause.** A log of all charges showed one verification of the dishonest member's text that was charged to an honest box. That box had verified and advertised the text, and 430 s later asked another box, for which the dishonest member's share was spent.
I infer that this request was the periodic handover from a later verifier to the first one. A verification was charged only to its requester.

**Wrong guess.** I first suspected the advertiser's certification of its own copy. Removing that changed nothing.

**Fix.** If the requester advertises the text with a sponsor, its only user, the verifier also checks and charges that member's share, as a copy does.
