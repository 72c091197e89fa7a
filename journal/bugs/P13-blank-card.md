# A blank card answered 404 while members were reachable

**Found by** a model that tested 0.6.0: `records/blank_card_refuses_templates`.

**How it showed.** With its three seed members off, the box refused templates for 14 to 17 s.

**Cause.** The wait ended after 2 s, and the box tried its join addresses only after 12 s.

**Fix.** Requests [keep waiting](W6-late-network.md), and an isolated box that has never synced tries its join addresses.

**Test.** `blank_box_whose_seed_members_are_off_asks_its_join_address_before_a_request`.
