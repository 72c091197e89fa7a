# After a common start, no box rechecked a join address for 7.5 s per member

**Found by** a model that tested the fix of [W2](W2-split-mesh.md): `mesh2/replaced_join_address_recheck_gap`.

**How it showed.** Among 36 boxes, a successor at the only join address was still alone after 150 s.

**Cause.** Each box slept for at least half of a period that grows with the mesh, and all began together.

**Fix.** About every 15 s, a box rechecks with a probability of one in the member count. The predecessor in ID order of the listed box always does. Neither asks if it has heard that box there within 30 s.

**Test.** `successor_at_the_only_join_address_is_found_soon_after_a_common_start`.

**Cost.** Up to two more packets per 15 s and join address, for the whole mesh.

**A side effect.** The new random draws made `join_address_is_enough_to_form_the_mesh_again` take 91 s of its 90, as did 3 of 16 seeds. A request to an outdated address timed out just after its peer was heard, and discarded the learned address.
Such an address now lasts at least 8 s, and the slowest of the 16 seeds takes 76 s. A first guess, that the slow box never began a sync, was wrong.
