# "What this box shares" omitted texts that had left the box

A model found this with the cases `history/marked_text_unlisted` and `privacy/unshare_unlists_other_text`.

**Causes.** A verifier got a new text at once, and the mark was written 3 s later. And `unshare` withdrew every entry whose suffix ended the text, because after an edit
of the base nothing else identified it.

**Fixes.** A new mark is written at once, and the text is neither served nor advertised before that has succeeded. An entry with a base also stores the ID of its whole text.
Entries of 0.6.0 lack it until their next use, and are matched by suffix, which errs towards withdrawing.

**Tests.** `text_leaves_only_after_its_mark_is_saved` and `withdrawal_follows_an_edited_base_and_spares_a_text_with_the_same_end`.

**Cost.** One more small write per marked text, and a retransmission if the verifier is faster than the card. A box that cannot write shares no new text.
0.6.0 discards an entry with the new field, so after a downgrade such a text is signed again at its next use.
