# L4: A concurrent edit lost without a warning

**Found** by a model that tested 0.6.0, with `operator/unequal_concurrent_edits`. One side of a partition made two edits and the other one, and `template list` did not warn.

**Cause.** Any later version counted as resolving a conflict, even if it was signed without knowledge of it. After nine such edits, the losing one was also evicted.

**Fix.** An edit that resolves a conflict or can evict a revision is accompanied by a list of the revisions that its signer has seen. A revision is
unresolved if the list lacks it and another of its version is stored or listed. Boxes retain it, and commands flag it, until an edit has seen it. `republish` resolves nothing.
The list is a separate record of a topic that every release forwards, because earlier releases reject a template with another field.

**Test.** `losing_edit_stays_stored_and_flagged_until_an_edit_has_seen_it`, with up to 30 edits on the winning side.

**Cost.** From a template's tenth version on, each edit has a second record of up to 1.3 KB. The list covers 100 edits during one partition.
A conflict that a command of 0.6.0 resolved is flagged again, until the next edit.
