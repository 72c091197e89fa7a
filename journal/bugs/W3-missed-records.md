# After an outage, a connected box kept a replaced text

**Found by** a model that tested 0.6.0: `history/missed_edit_after_outage`, `records/outdated_after_reconnection`.

**How it showed.** A box inserted the old text for up to 17 minutes, and reported no problem.

**Cause.** Peers give up on a failed link, an idle box never noticed that, and the only repair ran every 30 minutes. W4, W5, W9 and S6 have the same cause.

**Fix.** One mechanism delivers every confirmed record (`mesh/anti_entropy.rs`, `mesh/confirmed_sync.rs`):

- A box that has compared digests with nobody for 20 s asks random neighbors, then other members, until one responds.
- It also asks its successors in ID order until one responds, which connects all running boxes. Below 200 members it does so every 18 s. In a larger mesh those paths are long, so it does so only after a failure, and otherwise at two requests a second for the whole mesh.
- After a difference, both boxes download what they lack. The digest omits advertisements, which nearly always differ. It includes the member list while that is stable.
- Six seconds of silence, or 30 s without a response, are an outage. Requests then wait, [as after a start](W6-late-network.md).

The request is the template query of 0.5.0, so earlier boxes respond. They list only templates, so a comparison of revocations and a full sync follow.

**Test.** `reconnected_boxes_get_an_edit_and_a_revocation_although_their_predecessors_are_off`, `request_during_a_noticed_outage_waits_for_the_reconnection`.

**Rejected on paper.** Neighbors alone leave a group uninformed whose members ask only each other. The ring alone sends 30 requests a second across the relays of 600 boxes.

**Cost.** An idle mesh is not silent. A box whose peers are all switched off delays prompts with a template for up to 34 s, once.
Among 600 simulated boxes, the comparisons add about 50 packets/s (seed 101).
