# P1101: Waiting publications took the library past 6 MiB

**Found** by an independent test of [the pacing](../publication-pacing.md), `zones/waiting_texts_exceed_library_limit`.

**How it showed.** With room for two more texts, several commands that began a second apart all passed the check, waited, and were confirmed. The limit protects a box of 512 MB, and a parallel import could exceed it by its whole queue.

**Cause.** A command checked the total only when it signed, before its wait.

**Fix.** After a wait of a second or more, it checks the total again, against its box's entries.

**Cost.** One more snapshot from its own box. Commands whose submissions overlap can still exceed the limit, as before.

**Test.** `waiting_publication_is_refused_once_others_have_filled_the_library`.
