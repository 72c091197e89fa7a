# L502: `invite --close` ended the name of a box that joined during its question

**Found** by an independent test, `log/closure_loses_confirmed_name`.

**Cause.** The expelled boxes came from the member list before the question, so the new box was expelled without a list of kept names.

**Fix.** The closure fails if its second read lists further boxes. With `--keep` it expels them with a list instead, because strangers who keep joining must not block it. A box can still join after that read. So a snapshot now includes the parked entries, and the command signs a list for each author that its closure has parked.

**Cost.** A closure during enrolments must be repeated. If a name has not reached the command's box when that stores the closure, it gets no list. The boxes that have it keep serving it, as not current, and `revoke ID` through one of them spreads it.

**Tests.** `closure_fails_if_a_box_joins_before_its_last_read_and_keeps_the_names_of_a_later_one`.
