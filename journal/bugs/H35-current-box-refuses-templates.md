# A box with the latest texts answered 503 beside one outdated peer

**Found by** a model that tested the fix of [W26](W26-one-restarted-peer.md), which caused it: `core3/current_box_refuses_templates`.

**How it showed.** Beside a restarted peer that had missed nine edits, every request for a template waited 60 s and got a 503.

**Cause.** The peer listed record IDs, and a revision that had left the history looked like a newer one.

**Fix.** It lists a hash of each key, the low bits of the version, and those of the ID that break a tie.

**Test.** `restarted_box_answers_beside_a_peer_whose_text_has_left_the_history`.

**Cost.** A revoked box that is alone with a restarted one learns the version numbers on that box's card, which predate the revocation.
