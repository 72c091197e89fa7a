# P1000: A handover ended a template's only advertisement

**Found by** `unused_template_loses_its_advertisement_despite_daily_edits_of_its_base`, once the [repair of signatures](../signature-deadline.md) changed its timing. A template that was used 40 hours earlier had no advertisement.

**Cause.** After an edit, the former rendezvous box can advertise the new version first. The new one then sees a current advertisement, and publishes none. It saw the same at the next handover, after which the former box ended its own.
Boxes made no further copies, and did not rebuild the text after the next edit, until its next use.

**Fix.** The receiver of a handover forgets the sender's signed advertisement, and so publishes its own.

**Cost.** One advertisement per such handover.

**Test.** That test, which failed with the new timing and without this fix.
