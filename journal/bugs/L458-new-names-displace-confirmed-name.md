# L458: New names displaced a confirmed name, and all boxes deleted its text

**Found** by an independent test (`quorum/new_names_displace_confirmed_name`), with 430 boxes of an open invitation.

**Cause.** When names exceeded a replica's 24 MiB, it ranked them by the bytes of the same author's earlier names. Every first name thus preceded every second one.

**Fix.** The order is now: names of the roster's boxes within their own limits; names whose texts this replica has; and the author's total including the name.
So nothing displaces a stored name of the roster, and only the roster's names displace any other. A text that several names share counts once. A name beyond the space gets a 503 instead of a 404.

**Cost.** Beyond 24 MiB, replicas can store different texts. Their entries and digests stay equal. A box of 0.8.0 keeps the old order.

**Second fix.** A name outside the roster or its author's limits still yielded once 380 boxes of the roster filled the space. A displaced text that a replica has now stays in a second space of 24 MiB, which no download fills.
Ranking stored texts first was rejected, because the boxes of an open invitation could then keep out every name of the roster. The texts can take 48 MiB of flash, and a blank card fetches no displaced text.

**Limit.** The second space fills only with texts that the first has held. Over 24 MiB of them need boxes of the roster that push their own stored names beyond their limits, and the authors who store the most then yield first.

**Tests.** `new_authors_displace_no_name_that_is_stored_or_of_the_roster` and `roster_that_fills_the_space_displaces_no_stored_name`.
