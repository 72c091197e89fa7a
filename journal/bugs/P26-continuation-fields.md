# P26: Fields that request a continuation got a 400

**Found** by a model, by reading `api/unsupported.rs`.

**Cause.** `continue_final_message` and `add_generation_prompt` were refused whatever the last message.

**Fix.** They are refused only if the last message is not the assistant's.

**Test.** `fields_that_request_a_continuation_need_a_final_assistant_message`.
