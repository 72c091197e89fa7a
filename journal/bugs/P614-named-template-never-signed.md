# P614: A named template that was first used during an outage was never signed

**Found by** an independent test, with `catalogs/named_template_never_signed`. Four minutes after the outage, no neighbor listed the box's blocks.

**Cause.** The repair pass covered the published texts and those that the box had marked. Another resident's named template is neither.

**Fix.** The repairs follow from the withheld blocks, whatever kind of text they belong to. See [one repair path](../signature-deadline.md), also for the costs.

**Limit.** If the power fails within 3 s of the first use, the box has not saved which text the blocks belong to. They stay withheld until it uses or copies that text again.

**Test.** `named_template_that_is_first_used_during_an_outage_is_signed`, which failed without the fix.
