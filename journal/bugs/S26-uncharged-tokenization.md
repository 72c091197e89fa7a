# A member's text was tokenized uncharged on other boxes' request thread

A model found this with the cases `privacy/marked_text_stalls_neighbors` and `privacy/uncharged_tokenization`.

**Cause.** Resolving a template tokenizes it nine times. Verifiers did that on the only async thread, and a rendezvous box repeated it for each report of a short text that it then declined to advertise.

**Fix.** A pulled or trending text is tokenized on one other thread, and a trending one is charged first. The tokens of the last 16 texts are kept. A declined text is not resolved again for 150 s, and is then advertised.

**Test.** `repeated_short_text_is_not_tokenized_again_by_its_rendezvous_box`. Only the case covers the thread, because virtual time has no slow computation.

The same thread serves handovers, and the copies that a box resolves again after an edit of their base.
