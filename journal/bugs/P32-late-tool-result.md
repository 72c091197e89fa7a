# P32: A late tool result got a 400

**Found** by a model, with two parallel calls whose results arrived in reverse order, around an assistant message.

**Cause.** A run of results gave each skipped call an empty result, and forgot it.

**Fix.** A result whose ID names a skipped call joins that run. If it is the last message, the run moves to the end instead, so that the model starts a new answer.

**Test.** `late_tool_result_takes_the_position_of_its_call`.

**An independent model's test of the fix** found that a result after a further call still failed. It moves back to its own turn too (`tool_result_may_follow_a_further_call`). If that left an assistant message last, the model would continue it, so the call moves into that message instead (`final_tool_result_of_an_earlier_turn_starts_a_new_answer`).
