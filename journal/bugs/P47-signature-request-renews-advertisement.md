# A request for a signature renewed an unused template's advertisement

A model saw `unused_template_loses_its_advertisement_despite_daily_edits_of_its_base` fail once, and pass in later builds.

**Wrong guess.** We suspected a nondeterministic simulation. But one build passed 100 of 100 runs, and another, with one more random number per copy, failed 4 of 4.

**Cause.** After an edit of its base, a marked template has new verifiers. If a holder's maintenance asked one for a signature before any handover, that box recorded a use at that moment.
The advertisement then lived for three more days, and every box computed the unused template again after each edit.

**Fix.** A request that no prompt caused claims that the template has been idle for 66 of its 72 hours. A handover or a use corrects that. A box with 0.6.0 ignores the claim.

**Test.** The same test, with four texts instead of one.

**Cost.** If such a request creates the advertisement, it expires after six hours without a use, and returns with the next use.
