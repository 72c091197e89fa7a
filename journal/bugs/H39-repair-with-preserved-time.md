# H39: The advice for a damaged calibration did not work with `cp -p`

**Found by** a model. The first start had seen a calibration with one flipped bit. Every intact copy made with `cp -p` was then refused, although the message said to copy it again.

**Cause.** H36's fix recognizes a second copy by its new modification time.

**Fix.** The message names the copy that works, and the file to delete otherwise. The behavior is unchanged, and `changed_content_is_refused_unless_the_file_was_written` covers it. No test checks the wording.

**Rejected.** The inode's change time would tell the copies apart. But `chown` or a restored backup changes it too, and would then confirm a file that has really decayed, which is L15.
