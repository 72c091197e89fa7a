# H17: A text that only the office box's context held was published

**Found** by a model that tested 0.6.0, with `operator/text_exceeds_other_contexts`. All other boxes answered 400.

**Cause.** The check used only the context of the command's box, and left no room for a chat.

**Fix.** A box whose context is not 8,192 tokens publishes its size in the last evidence slot, which every release forwards. An edit is refused if it newly leaves
any member fewer than 32 tokens. `--ignore-small-contexts` overrides that, because one member must not be able to block edits.

**Rejected.** Polling the boxes takes 20 s per edit among 600, and misses those that are off. Earlier releases reject a membership record with another field.

**Tests.** `context_size_of_a_stopped_box_is_known_and_follows_its_configuration`, `text_that_leaves_no_room_for_a_chat_is_refused` and
`real_model_refuses_a_text_that_exceeds_the_context_of_another_box`.

**Limits.** Boxes of earlier releases count as having 8,192 tokens. Tokens are counted with the model of the command's box.

**Cost.** One more small record for each such box, and three evidence slots instead of four.

**Follow-up.** An independent model that tested this fix found the same bug for named templates. A naming is refused if its own box or half of all boxes lack the room:
`named_text_that_leaves_no_room_for_a_chat_is_refused`.

**Check of the tests.** With the publication of the size disabled, both tests with several boxes fail: the first reads 8,192 instead of 4,096, and the real model's edit is never refused.
