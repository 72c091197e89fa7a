# A box whose address changed got no changes

**Found by** a model that tested 0.6.0: `network/address_change`.

**How it showed.** A revocation took 36 minutes.

**Cause.** Peers pushed to the old address, and the idle box sent nothing from which they could learn the new one.

**Fix.** The [periodic comparison](W3-missed-records.md) brings the changes. A peer that sees the request come from an unlisted address reports a difference, so the box syncs, learns its address and publishes it.

**Test.** `running_box_with_a_new_address_gets_changes_and_publishes_the_address`.
