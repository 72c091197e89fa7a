# A text that was unshared under 0.4.0 stayed marked

A model found this with the case `operator/unshare_during_downgrade`. Damage to the list of shared texts had the same effect.

**Cause.** A withdrawal was derived only from a change of that list within one process.

**Fix.** A library entry records that a registration marked it, and is withdrawn if the list lacks its text. An entry of 0.6.0 gets the flag at its next use.

**Test.** `text_whose_registration_ended_between_two_starts_is_withdrawn`. **Cost.** That of S15's field, for all registered texts.
