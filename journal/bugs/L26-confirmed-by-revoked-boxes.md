# L26: An edit was confirmed on revoked boxes

**Found** by two models that tested 0.6.0, with `core/edit_confirmed_by_revoked_boxes` and `operator/change_confirmed_by_revoked_boxes`. No member got the edit.

**Cause.** Boxes that were off during their revocation count each other for a quorum, and the computer did not remember its revocations.

**Fix.** The computer stores the revocations and closures that it has confirmed, and the revocations that it sees during a change. It refuses a box that they exclude, and
sends any that the box lacks ahead of each change. A closure that it has merely seen is not stored: if that was unconfirmed and lost, it would later expel new boxes.

**Tests.** `change_is_refused_through_a_box_that_the_computer_has_revoked` and `change_carries_the_revocations_that_its_box_has_lost`.

**Limit.** A computer that has never seen the revocation cannot tell those boxes from members.

**Cost.** One more file beside the key.

**Follow-up.** An independent model that tested this fix found the same loss through boxes that another computer had expelled. Seen closures are therefore stored too, once a
change through their box is confirmed: `change_is_refused_through_a_box_that_the_computer_has_seen_expelled`.

**After a recovery,** an independent test (`quorum/revoked_boxes_confirm_edit`) confirmed an edit on the isolated former set, from a computer with only the key.
Such a computer now prints the member count and the quorum before the command's question (`computer_without_history_is_shown_the_quorum_once`), and the guide says to erase lost members.
A question of its own would have broken the guide's sessions. No command can detect the case, also on a computer that was used before the recovery ([L873](L873-known-computer-confirms-on-revoked-boxes.md)).

## Members pull the edit

The edit has the operator's signature, so it need not be lost. A former member does not know of its exclusion, and keeps sending handshakes. A member that refuses one notes its address,
opens a stream to it later, and pulls the entries that it lacks with the gateways' `Compare` and `Fetch` (`gateway/former_members.rs`).
That alone passed the simulated test and failed both scripts, whose boxes are killed before they have saved any member. So a member also pulls from a former member that it finds at a join address.

- **What it accepts:** templates, their notes, client profiles and rollouts, and no entry that could take effect without its text. A set would give the former members their seats back, and their revocations or closures could exclude the members.
  The computer that signed those sends them again with its next change. Names have no operator's signature.
- **What the former member learns:** that the member runs, and which of its own entries the member lacked. It gets no session, digest or entry. Only at a join address does it get the member's certificate, with its label, like any box there.
- **What a stolen box gains:** it can deliver an edit late that the operator has sent only to it. Any later edit outranks that one.
- **When:** only for an expelled box, once three boxes are revoked, or for a revoked [set of one or two](L1050-revoked-set-of-two.md). Others confirm nothing alone. Other meshes send no new packet.

| Option | Why not |
| --- | --- |
| A session with only the log's requests | It would work with former members of 0.8.0. But each service would have to exclude that peer, and every request carries the member's digest |
| The former member pushes to silent peers | It cannot tell a refusal from a dead box, so every box would send its log to every dead one |
| List only the newest entries | A removal of a name has the time 0, and a clock can be wrong |
| Only quorum members pull | The former members may list none of them |

**Cost.** While such a box runs, a zone starts about one pull per 5 s, and one per 15 s for each join address: a QUIC handshake and a digest, and once per member a list of 16 bytes per entry. A longer log lengthens that interval.
Between six members and three revoked processes, packets rose from 9.6 to 12.8 per second, and from 8.3 to 14.3 with revoked boxes at the join addresses (one run of 180 s each).
In six simulations of three members after a partition of ten minutes, the edit arrived 11 to 34 s after the reconnection. An earlier version waited for three expelled boxes, and took 45 s, 74 s and over 90 s. A former member retries a link every 90 s.

**Tests.** `edit_that_former_members_have_confirmed_reaches_the_members`, `former_members_at_a_join_address_need_not_list_any_member`, `former_members_get_no_entry_and_change_no_membership`, and both scripts.

**Limits.** The edit stays on the former members until one of them runs a release after 0.8.0, reaches a member that it lists or is at a join address, and has passed its own gate. A model's files are not pulled, so `rollout status` reports them as missing, and `rollout model` must be repeated.
