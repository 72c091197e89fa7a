# P1071: A named template's blocks stayed unsigned after a power cut

**Found** by an independent test, `catalogs/named_block_unsigned_after_power_cut`, in 6 of 6 runs, and with 0.8.0. All boxes were killed just after one had saved the blocks of another resident's named template.
After 150 s, it still withheld them. A cut 10 s later passed, and so did a crash of that box alone.

**Cause.** The library wrote such a text only with its certificate, 3 s after the signature. The [repair schedule](../signature-deadline.md) then had no text for the blocks, and no verifier had advertised it.

**Fix.** A prompt with a named text that has no certificate writes it at once, as for a box's own text. The search for withheld templates includes such texts.

**Cost.** One more small write at a box's first use of a named template.

**Test.** `named_text_is_signed_after_a_crash_that_follows_its_first_use`.
