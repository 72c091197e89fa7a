# P722: A request for a new turn was ignored

**Found by** an independent test, `requests/explicit_new_turn_ignored`. After a final assistant message, `"continue_final_message": false` and `"add_generation_prompt": true` got the continuation.

**Cause.** The two fields were checked only after other roles' messages.

**Fix.** Whichever value contradicts what the box does gets a 400 that names the field.

**Test.** `fields_that_request_a_new_turn_are_refused_after_an_assistant_message`.
