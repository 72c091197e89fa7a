# A new office box forwarded later templates to revoked boxes

**Found by** a model that tested 0.6.0: `records/revoked_box_gets_later_template`.

**How it showed.** In 7 of 8 replacements of the office box, revoked boxes had a new text within 3 s.

**Cause.** The revoked boxes linked to the new box. It downloaded a template from an informed member without the revocations, and pushed it over every link.

**Fix.** A text never overtakes a revocation. Every push or confirmation of a text passes through `call_peer`, which first exchanges revocations with a peer that has not acknowledged the current ones. Listings begin with the revocations, and a box fetches those of an older peer before its templates. The transport sends nothing to a box that is known to be revoked or expelled.

**Test.** `new_box_at_a_join_address_gives_revoked_boxes_no_later_template`, `box_that_missed_a_revocation_gets_it_before_a_later_template`.

**Cost.** One round trip per link, before the first text after a start or a revocation.

Only the second test fails on 0.6.0. In the simulator, the first does not hit the race.
