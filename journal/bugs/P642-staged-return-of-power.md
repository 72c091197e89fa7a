# P642: After a staged return of power, requests wait for up to a minute

**Measured** with `measure_waits_after_a_staged_return_of_power`: 600 simulated boxes without engines. The middle third starts within 30 s, and the others 60 s later. A read quorum runs after 73 s. One run each.

| Requests | Free routes, seed 1 | 802.11s, seed 2 |
| --- | --- | --- |
| Before that time: count | 31 | 30 |
| Their wait without a quorum: total / median / maximum (s) | 846 / 30 / 60 | 745 / 21 / 56 |
| Their wait with one: total / maximum (s) | 49 / 8.0 | 31 / 6.3 |
| After that time: count | 284 | 279 |
| Their wait: total (s), without and with the fix | 59, now 58 | 99, now 121 |
| Their flagged answers, without and with the fix | 12, now 3 | 23, now 10 |

**Nine tenths of the wait precede the quorum,** or 83 % under 802.11s, and so do the longest waits. Only an answer with a possibly replaced text could end those, so the manual gives the figure.

**The rest was not shortened.** A waiting box asks about ten silent members with 1.3 requests a second ([P115](P115-simultaneous-quorum-reads.md)), so it asks each every 4 to 8 s. Asking faster would let silence raise the rate, and a starting member cannot know who waits. Later requests wait for one read, with a median of 0.2 s.
Asking all members again whenever one responds could save some of the 49 s, a twentieth of the total. It was not tried.

**Fixed: the backoff.** A box whose first read had failed read again at a random time within ten minutes. Until then it flagged its answers, and gave unknown names a 503.
Now a request starts a read, and waits up to 1.8 s, once the box has the [age](W403-cut-off-together.md) of a read that began after its own attempt. The packets rose by under 1 %.

**Test.** `request_ends_the_backoff_once_another_box_has_read`.
