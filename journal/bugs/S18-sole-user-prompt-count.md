# Every box received a household's prompt count beside its ID

A model found this with the case `privacy/sole_user_prompt_count`.

**Cause.** An advertisement has a use count, and names a template's only user, whose share pays for the copies.

**Fix.** The rendezvous box counts all uses of a sole user as one. Hiding the count only in the advertisement would have revealed it as soon as a second box used the text,
or at a handover. A count below 1 is advertised as 1, because its decay gives the time of the last prompt.

**Test.** `advertisements_omit_the_prompt_count_of_a_sole_user`.

**Cost.** Other boxes value a text that one household uses often like one that it used once. The household's own box still knows its preference.
