# S43: A box without `identity/` took its shared texts to another building

**Found by** a model, which deleted that directory and joined another operator.

**Cause.** S14's fix took a missing `identity/` for a first enrolment, which erases nothing.

**Fix.** `records/` also shows an earlier enrolment. A box that lacks both cannot be told from a new one.

**Test.** `change_of_operator_erases_the_shared_texts_of_a_box_that_lost_its_identity` failed before the fix.
