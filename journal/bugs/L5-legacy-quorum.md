# L5: The quorum counted boxes that discard earlier texts

**Found** by a model that tested 0.6.0, with `upgrade/mixed_mesh_loses_history`. After the office box died, no box had a confirmed version.

**Cause.** Boxes of 0.4.0 counted as copies, but drop a revision at the next edit.

**Fix.** They do not count for an edit. A box that has a session with one also checks for three upgraded boxes before it accepts the edit,
because even an unconfirmed edit would make the old boxes drop its predecessor.

**Tests.** `edit_needs_three_boxes_that_retain_earlier_texts`, and the case above, which needs the program of 0.4.0.

**Cost.** An edit is refused while fewer than three upgraded boxes run.
