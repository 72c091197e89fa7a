# P231: Copies displaced the front of an open conversation

**Symptom.** A full cache admitted only the first two blocks of a long conversation, which then left the memory tier. Staged copies evicted them from flash 11 s later, and the next turn computed 512 tokens again.

**Fix.** If the cache refuses any private block of a save, the admitted ones stay in the memory tier too.
