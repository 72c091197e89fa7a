# P619: After an edit of a template's last tokens, boxes did not rebuild its marked extensions

**Found by** an independent test, with `catalogs/tail_edit_skips_rebuild`. With the extension's rendezvous boxes off, a prompt computed 430 tokens after 90 idle seconds, instead of 14.

**Cause.** A published text's blocks end at a multiple of 16 tokens, so an edit of its last 15 keeps its anchor. Boxes compared only that anchor to find the extensions that had changed.

**Fix.** An edit rebases every advertisement whose text extends an edited name. A job that outlasts such an edit no longer replaces the new certificate either, because it compares the whole text.

**Cost.** Staging a text tokenizes its known extensions once. A copy on the old text that is still in memory is saved, and later evicted.

**Test.** `edit_of_the_last_word_recomputes_the_extensions_without_their_rendezvous_boxes`, which failed without the fix.
