# A shared text left before its first use, or went to another building

A model found these with the cases `privacy/unused_shared_text_leaves` and `box/shared_text_reaches_new_building`.

**Causes.** Maintenance certified each registered text whose last block was stored, but a neighbor's text that differs only in its last word has the same blocks.
And enrolment with another operator kept `resident/`.

**Fixes.** Only texts that a prompt has marked are certified. The recomputation of 0.4.0's blocks had the same mistake with any block of the base, and requires the
text's last block. Unsharing an unused text sent its hash to three boxes, and sends nothing. A change of the operator erases the shared texts, and says so.

**Test.** `registered_text_stays_on_the_box_until_its_first_use`, and the enrolment tests.

**Cost.** After the operator's key is replaced, residents must share their texts again.
