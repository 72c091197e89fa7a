# P261: A staging whose text was lost hid the confirmed staged text

**Symptom.** `kvmesh-lab fuzz --collusion --seeds 62696..62697` failed `surviving_change`: no node listed the staged template that node 1 had confirmed.

**Cause.** A second staging was submitted to a box with a full disk. Its entry survived, and its text was lost in a power cut, so it was never confirmed.
Boxes then served no staged text at all, although they still stored the confirmed one. A publication without its text already fell back to the previous text.

**Fix.** The staged text falls back in the same way. It keeps its own version: boxes report a staged text by its version, so the new one would make `publish --when-ready` count the old text as computed.
Exempting this state in the checker was rejected, because the result was neither the old state nor the new one.

**Tests.** `staging_whose_text_is_lost_keeps_the_previous_staged_text_and_its_version`, and the case `second-staged-text-is-lost-on-a-full-disk`.
