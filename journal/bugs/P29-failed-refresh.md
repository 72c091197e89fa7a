# P29: One failed refresh hid the resident's answer

**Found** by a model, in a browser. The Stop button vanished too.

**Cause.** Any error of the periodic refresh hid the whole view.

**Fix.** The box's view stays visible under the error once it has an answer.

**Test.** `test_truncated_answer_is_marked_and_survives_a_failed_refresh`.
