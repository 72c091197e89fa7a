# P587: an expelled box that returned with `relabel` could never name or withdraw a text

**Found** by an independent test, `log/returned_box_cannot_withdraw`.

**Cause.** Its final list of kept names also applies to a member, and nothing superseded it.

**Fix.** A closure signs an open list for each box that it admits and that has a final one, and only a final list forbids a command. For a box that 0.8.0 has readmitted, repeat the closure.
That exposed an order dependence: inserting the final list before its successor deleted the later names, also at each start. `sort_for_insertion` puts a batch's newest list first.

**Cost.** The box can name texts only once its new invitation is closed, and it runs this release. A box of 0.8.0 may download such a name again after a restart.

**Tests.** `expelled_box_that_is_admitted_again_can_withdraw_and_name`, `name_that_follows_a_reopened_list_is_loaded_in_any_order`.
