# P95: Under 802.11s, requests for templates delay catalogs after an outage

**Fixed.** A model found it in the simulator, while it measured the cost of [P81](P81-few-distant-members.md)'s searches.

**How it shows.** Four outages of all radios of 200 boxes, with a request every 0.8 s, and Linux's limit of 64 queued discoveries. The last catalog took 13, 19, 73 and 12 s without the searches, and 13, 39, 74 and 60 s with them.
Among 600 boxes with 1,500 requests an hour, it took 77 s after an outage of 200 s, and 56 s when the radios returned over 10 s. The channel was no longer full by then.

Without any request or search, radios that returned over 10 s once kept the channel of 600 boxes full for 40 s, and the last catalog took 84 s. That run preceded the breaker's quiet period after a long trip.

**Likely cause,** not traced. A check or a search asks many members, and a radio discovers one path a second. A neighbor out of radio range then waits behind them, as in [P57](P57-burst-fills-discovery-queue.md).

**Attempts.** A search pings a direct peer before each batch of 16, and stops at the first response. That and the quiet period gave 32 s instead of 64 s in one run of 600 boxes, but a later run had the 77 s. Both were kept.

**Fix.** No request makes a box ask all members any more. It [reads up to 15 fixed ones](../quorum-reads.md), for 10 s.

**Test.** `catalogs_are_current_after_an_outage_with_requests_for_templates` was expected to fail, and now passes. It has 200 boxes; the outages of 600 were not measured again.
