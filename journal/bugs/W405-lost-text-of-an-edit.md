# W405: An edit whose text was lost blocked its template for four minutes

It remained of [P89](P89-refusal-of-a-current-text.md).

**How it showed.** An edit's entry spread, and its box failed before any other had the text. Requests for that template waited 60 s and got a 503, for four minutes.

**Cause.** Only a timer told a lost text from one behind a slow link.

**Fix.** A confirmed text is on two members of every read quorum. After 40 s without an offer, a request asks the quorum once. If a read quorum lacks the text, the edit was not confirmed, and the request gets the previous text, flagged as before. That uses only messages of 0.8.0.

**Cost.** One read for each such request, one at a time, until the four minutes have passed.

**Why the rest stays.** If no read quorum lacks the text, the edit may be confirmed, and its holders merely cut off. The box then has only the replaced text, so it can either refuse or insert that with the flag. It refuses for four minutes, and never calls that text current.
A box with sharing off may not ask for a request, and one without a usable set has nobody to ask, so both keep the four minutes.

**Tests.** `unconfirmed_edit_whose_text_is_lost_refuses_no_request`. `pending_edit_blocks_only_its_template_and_only_while_a_box_holds_it` still expects the refusals for a confirmed edit.
