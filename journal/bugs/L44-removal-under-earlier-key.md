# L44: A removal under an earlier key kept a later name private

**Found** by a model that tested the fix of [L31](L31-names-after-key-replacement.md). A name was removed, named again under a second key, and was a 404 on other boxes under the third.

**Cause.** The hashes of removed names accumulated, and did not show in which mesh each was removed.

**Fix.** A hash includes the ID that its box had then. It counts only for names from that mesh or an earlier one.

**Test.** `removal_under_an_earlier_key_keeps_no_later_name_private` failed without the fix.

**Cost.** Earlier builds of 0.7.0 do not recognize the new hashes. Theirs still count.
