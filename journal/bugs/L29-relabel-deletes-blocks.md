# Relabeling a signer with an open invitation deleted other boxes' blocks

**Found by** a model that tested 0.6.0: `operator/relabel_deletes_other_caches`.

**How it showed.** A flat deleted or rewrote 6 of its 8 block files after the office box was relabeled.

**Cause.** Only the invitation of the current certificate decided whether a signer was confirmed.

**Fix.** A member is confirmed if any closure lists it.

**Test.** `relabeling_with_an_open_invitation_keeps_a_member_confirmed`.
