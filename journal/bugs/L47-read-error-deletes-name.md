# L47: One read error deleted a name from an intact segment

**Found** by a model that tested 0.7.0, with `history/read_error_deletes_name`.

**Cause.** The segment with the author's membership was unreadable or damaged at a start. The box dropped the name as unauthorized, and its first save deleted the last copy.

**Fix.** A stored name or withdrawal of an unknown signer stays on flash, and takes effect when the membership arrives.
An enrolment had the same mistake: it skipped an unreadable segment, and so lost the box's names. It now fails and names the file.

**Tests.** `last_copy_of_a_name_outlasts_a_bad_segment_with_its_authors_membership` and `enrolment_exports_no_partial_list_of_names_after_a_read_error`. Both failed without the fix.

**Cost.** The names of a box that a closure expelled can stay on flash and in memory, without effect, until it is revoked.
