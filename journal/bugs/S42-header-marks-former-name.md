# S42: A moved box sent its former building's named text to the new one

**Found by** a model. A client selected the old name, and marked only its own text with the header.

**Cause.** The header's mark grew by the inserted text, even if that text was private.

**Fix.** A prompt that starts with a private named text has no mark.

**Test.** `header_does_not_mark_the_named_text_of_a_former_building` failed before the fix.
