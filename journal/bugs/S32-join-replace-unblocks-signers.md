# `join --replace` unblocked caught signers

**Found.** A model that tested the program found it: after a new enrolment, the box accepted their state again.

**Cause.** The enrolment erased all of `state/`.

**Fix.** That of [S8](S8-blocklist-lost.md): erasing keeps the blocklist.

**Tests.** `reset_and_a_new_enrolment_keep_the_blocklist`.
