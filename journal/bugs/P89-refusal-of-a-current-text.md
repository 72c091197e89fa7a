# P89: A box refuses a template although it has the text in effect

**Fixed.** A model found this after [W50's fix](W50-long-edit-on-lossy-link.md). The request gets a 503, never a wrong text.

**How it shows.**

- On real processes, six boxes behind one link of 30 kbit/s refused 19 of 24 requests while they downloaded two long staged texts.
- In the simulator, a current box restarted beside three that were 12 edits behind, over paths with 70 % loss. It refused one request in 6 of 10 seeds. If they were one edit behind, it refused none.
- If all holders of an edit vanish during its downloads, the refusals last up to four minutes.

**Cause.** A box knows that it lacks a record, but not what the record changes. A proof covers the first kilobyte, and a staged text follows the text in effect.
A listing has no versions, so a revision that has left the history counts as new until its first chunk arrives.

**Tried.** Thirty attempts for the first chunk of an urgent download: 4 of the 10 seeds still had a refusal. It was not kept.

**Rejected on paper.** Trusting a peer's statement that a record only stages a text, with which one member could make a box insert a replaced one.

**Fix.** An entry of the log names its template by a hash, and a staged text has its own key. A request waits only if the entry in effect for its own name lacks the text, so neither a staged text nor an outdated peer's delays it.
A box without a quorum answers after 60 s, and says so. If an edit of this very template vanishes with all its holders, the box cannot know that, and still refuses for four minutes.

**Tests.** `download_of_a_staged_text_refuses_no_request`, `request_does_not_wait_for_an_obsolete_text_of_slow_peers`, `few_starting_boxes_of_a_large_mesh_accept_requests_at_40_percent_loss`.
