# L500: A change was confirmed although no box had its text

**Found** by an independent test, `disks/confirmed_without_text`. The sender's card stored one wrong bit.

**Cause.** A store request exempted every blob that the sender lacked at that moment, and the sender counted itself without its blob.

**Fix.** Only the transfer of a whole log may omit blobs. `append` also reads each text back, and writes it again if the file is damaged, so the command usually still succeeds.

**Cost.** One read of each appended text.

**Tests.** `entry_is_confirmed_only_with_its_text_and_a_repetition_repairs_the_file`.
