# W542: Withdrawn namings used up the rate limit, and a confirmed name got a 404

**Found** by an independent test (`quorum/replaced_namings_defer_live_name`).

**Cause.** A receiver charged each naming with its text's size, although it never downloads a withdrawn text. A deferred entry also counted as merged, so the box called the name absent.

**Fix.** An entry costs its own bytes, and a text is charged when it has arrived. While an author's budget is exhausted, neither its entries nor new downloads of its texts are admitted.
A box remembers up to 36 deferred namings per author, and answers their names with 503 until it has that naming or a later entry of its name.

**Cost.** Downloads that have begun still finish, so an author can exceed its burst once by its listed texts, at most 272 KiB, and then repays that.

**Tests.** `withdrawn_texts_cost_a_returning_box_no_budget` and `deferred_name_is_not_reported_as_absent` fail without the fix.
