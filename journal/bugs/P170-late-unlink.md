# P170: A late `Unlink` ended a newer link at one end only

**Found by** fuzz seed 41421, whose catalog was 113 s late until the run ended.

**Cause.** Box 24 dropped box 1, and linked to it again 0.8 s later. Reordering delivered its `Unlink` 2.3 s after that link and its first exchange.
Box 1 dropped box 24, which had stopped waiting for the response and kept box 1. Only a summary of box 24 would have shown the difference.

**Fix.** A box that gets an `Unlink` within 10 s of agreeing on that link answers with its own `Unlink`, which it repeats until it is acknowledged. That ends, because it needs a listed neighbor.

**Rejected.** Sequence numbers would keep the link. But a response can also create one, so three messages would need them, and a restart an incarnation.

**Test.** `unlink_that_arrives_after_a_new_link_leaves_no_asymmetric_pair`. The seed itself passes or fails by its timing.
