# L48: One flipped bit made an enrolment drop all of a box's names

**Found** by a model that read the fix of [L47](L47-read-error-deletes-name.md), and by another with `operator4/damaged_membership_loses_names`.

**Cause.** The enrolment exported only authorized records. With the box's own membership record damaged, its intact names waited for that record, and the first save under the new key deleted them.

**Fix.** It also exports those of the waiting names that no waiting record supersedes.

**Test.** `enrolment_exports_the_names_of_a_box_whose_membership_segment_is_damaged` failed without the fix.
