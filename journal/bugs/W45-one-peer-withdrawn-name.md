# A box that reached only one restarted member inserted a withdrawn text

**Found by** a model that tested the fix of [W26](W26-one-restarted-peer.md): `core3/one_peer_withdrawn_name`.

**How it showed.** A withdrawn name got 200 and a confirmed one 404, although the peer held both changes.

**Cause.** The peer listed only its first 118 published templates.

**Fix.** It lists names and withdrawals too, in pages whose cursor is an offset (`mesh/withheld_listing.rs`).

**Test.** `of_two_restarted_boxes_only_the_one_that_missed_a_name_or_withdrawal_refuses_requests`, `restarted_box_notices_a_missed_edit_among_more_templates_than_its_only_peer_lists`.

**A gap in the first fix,** found by a model (`mesh4/renamed_text_ranked_at_random`): the low bits of a name's version are a hash, so a reused slot was ordered at random. Names are ranked by their generation
(`restarted_boxes_order_the_names_of_a_reused_slot`).

**Cost.** A box that missed only a name refuses all templates until a third box returns.
