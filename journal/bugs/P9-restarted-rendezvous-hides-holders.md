# A restarted rendezvous box hid the holders that the second one knew

A model found this with the case `storage/restarted_rendezvous`.

**Cause.** The second box was asked only after a timeout.

**Fix.** A box that has heard of no holder since its start says so in an empty response. For a signed template, the requester then asks the second box.
Asking it after every empty response failed an existing test: the second box hears of no evictions, and named former holders.

**Test.** `second_rendezvous_box_is_asked_after_a_restart_of_the_first`. **Cost.** Such a lookup has one contact left for a holder.
