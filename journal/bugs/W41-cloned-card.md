# A cloned card missed an edit

**Found by** a model that tested 0.6.0, as a suspicion.

**How it showed.** Of two running boxes with one key, one still inserted the replaced text after 65 s, in three of three runs with seven real processes of 0.6.0.

**Cause.** By reading, that of [W3](W3-missed-records.md): a peer has one address per key, so a push reaches only one of the two.

**Fix.** That of W3. In three runs of four edits each, both boxes had each edit within 13 s.
A copy of the first box that was made before its first start, and whose only join address is the original, still cannot join: it finds its own ID there.

**Test.** `two_boxes_with_one_key_both_get_each_edit`.
