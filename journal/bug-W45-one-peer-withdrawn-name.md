# A box that reached only one restarted member inserted a withdrawn text

**Found by** a model that tested the fix of [W26](bug-W26-one-restarted-peer.md): `core3/one_peer_withdrawn_name`.

**How it showed.** A withdrawn name got 200 and a confirmed one 404, although the peer held both changes.

**Cause.** The peer listed only its first 118 published templates.

**Fix.** It lists names and withdrawals too, in pages whose cursor is an offset (`mesh/withheld_listing.rs`).

**Test.** `of_two_restarted_boxes_only_the_one_that_missed_a_name_or_withdrawal_refuses_requests`, `restarted_box_notices_a_missed_edit_among_more_templates_than_its_only_peer_lists`.

**Cost.** A box that missed only a name refuses all templates until a third box returns.
