# A box that reached only one restarted member inserted a replaced text

**Found by** a model that tested 0.6.0: `core/one_peer_outdated_text`.

**How it showed.** After a power cut, two of five boxes returned. One answered with version 1 although the other held version 2.

**Cause.** A restarted box serves nobody until a third box has confirmed its revocations. Its refusal counted as a report.

**Fix.** Ten seconds after its start, such a box lists the IDs of its templates, without sizes or content. A peer that lacks one knows that it is outdated, and answers 503 after its wait.

**Test.** `of_two_restarted_boxes_only_the_one_that_missed_an_edit_refuses_requests`.

**Cost.** The outdated box refuses prompts with a template until a third box returns. Sending it the text is not possible, because it may be revoked.
