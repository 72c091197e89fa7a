# P820: a superseded entry crossed to another zone without its text

**Found** by reading the code, and shown in the simulator. A gateway had two new versions of a template, and neither text yet.

**Cause.** It held back only the entry in effect in its own zone. The other one crossed, took effect there, and made the template unavailable.

**Fix.** An entry crosses without its text only if the receiver has a newer entry of that key.

**Cost.** None.

**Test.** `superseded_entry_does_not_cross_before_its_text`.
