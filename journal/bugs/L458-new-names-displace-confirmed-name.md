# L458: New names displaced a confirmed name, and all boxes deleted its text

**Found** by an independent test (`quorum/new_names_displace_confirmed_name`), with 430 boxes of an open invitation.

**Cause.** When names exceeded a replica's 24 MiB, it ranked them by the bytes of the same author's earlier names. Every first name thus preceded every second one.

**Fix.** The order is now: names of the roster's boxes within their own limits; names whose texts this replica has; and the author's total including the name.
So nothing displaces a stored name of the roster, and only the roster's names displace any other. A text that several names share counts once. A name beyond the space gets a 503 instead of a 404.

**Cost.** Beyond 24 MiB, replicas can store different texts. Their entries and digests stay equal. A box of 0.8.0 keeps the old order.

**Limit.** A name outside the roster or its author's limits yields if the roster's names alone fill the space. That takes 380 boxes of the roster that each name 64 KiB without seeing the others.

**Test.** `new_authors_displace_no_name_that_is_stored_or_of_the_roster`.
