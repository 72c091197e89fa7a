# H36: A repaired calibration kept the box from starting

**Found by** a model, which copied an intact calibration over one with a zeroed page. This was a regression from the fix of L15.

**Cause.** Any change in one place counted as damage, also one from an invalid file to a valid one.

**Fix.** A calibration that has become valid is accepted, also if the copy preserved the modification time.

**Test.** `repair_of_an_invalid_calibration_is_accepted`.

An independent model then showed that a damaged copy usually parses. A calibration has no checksum, so one start cannot tell which of two files is the bad one. The box refuses the new one once, and accepts it if a second copy has the same content, so that "copy it again" helps (`changed_content_is_refused_unless_the_file_was_written`).
