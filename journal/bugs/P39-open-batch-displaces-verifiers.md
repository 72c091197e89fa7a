# A new batch of boxes made published templates unfetchable

A model found this with the case `operator/open_batch_displaces_verifiers`.

**Cause.** Boxes of an open invitation took the six ranks although their signatures do not count, and nothing certified again after a change of the members.

**Fix.** Verifiers are ranked among the confirmed boxes, if there are two. Rendezvous boxes are still chosen among all, as 0.6.0 does. A closure starts the repair of P2.

**Test.** `boxes_of_an_open_invitation_displace_no_verifier`.
