# L509: A box with a damaged segment deleted intact texts

**Found** by an independent test, `disks/damaged_segment_deletes_last_text`.

**Cause.** The first save deleted every blob without a loaded entry.

**Fix.** A file that the start has found, and that no entry has required since, stays until the box is a voter and has read every segment. The mark of a voter is on flash, so that also holds across restarts.

**Cost.** Such files take flash for longer. Texts that are replaced later are deleted as before.

**Tests.** `last_copy_of_a_text_survives_damage_to_its_segment`.
