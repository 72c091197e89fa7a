# Catch-up is bounded by bytes

**Problem.** A merge sent one request at a time ([W540](bugs/W540-long-log-delays-new-box.md)). The aim is a new box with a round trip of 140 ms that gets 20,000 entries within twice the link's limit, from boxes that may run 0.8.0.

**Limit.** In the simulation, five boxes and the new one share one channel of 4 Mbps. The entries have 7.83 MB, which take 15.7 s, or 17.0 s with the radio's 0.2 ms per frame.
The messages of 0.8.0 add a request of eight IDs to each page of 1,170 bytes, and 1,057 listings. By calculation, that needs about 26 s.

## Steps

One seed. The last column is the simulation's real time, in a debug build on a loaded machine.

| Step | Until current (s) | Real time (s) |
| --- | --- | --- |
| 0.8.0 | 1,430 | 506 |
| A window for one urgent merge and for all nearby background pulls; insertion in batches | 35.4 | 22 to 25 |
| One window among the background pulls; a random order of ranges per pull; cached and faster histories | 34.6 | 9.4 |
| No window before a pull has found an entry; one push per batch | 31.5 | 3.8 |

I blamed duplicate downloads for the second row, which was wrong. A count of the requests showed 3,400 listings that the *other* boxes sent to the new one, because its digests differ, and 594 pushes of entries that they had.

| Entries | Link's time (s) | Until current, three seeds (s) |
| --- | --- | --- |
| 40 | 0.0 | 1.4 |
| 1,840 | 1.4 | 8.2 to 9.2 |
| 5,000 | 4.1 | 12.9 to 13.1 |
| 10,000 | 8.4 | 19.1 to 19.2 |
| 20,000 | 17.0 | 31.5 to 31.7 |
| 40,000 | 34.2 | 60.0 to 74.5 |

That is `measure_joins_by_log_length`: about 7 s for the join, the window's growth and the listings, and 1.45 times the link's time. At 20,000 it is 1.86 times the limit, or 2.01 times that of the bare bytes.
The simulations of 600, 1,000 and 1,200 boxes still meet their budgets.

## The design

- **The window follows the delay** (`sync/window.rs`), and aims at 40 ms of queueing, up to 128 requests. A fixed window of eight was not tried: it carries 0.5 Mbps at 140 ms, and would queue on a slow hop.
- **One pull has it.** A read merges with all members, whose pulls keep one request in flight, in another order of ranges. If they waited for the first one instead, a dishonest member could stall the read by a trickle of its own entries.
  In congestion, and for records, rosters and distant background pulls, the window stays at one.
- **Entries are inserted in batches,** at most every 50 µs per entry of the log, or at 512 KiB. Each insertion recomputes the digest and the required blobs, so a fixed batch size would stay quadratic.

## Costs and limits

- A large catch-up saturates its path, with about 40 ms of queueing, for seconds instead of minutes.
- A cancelled merge loses its last batch, up to a second's entries at 20,000.
- A batch of more than 48 entries spreads by the push's digest, which can add 4 s per hop.
- A peer admits 16,000 requests at once and then ten a second, so the window helps up to about 35,000 entries of this size.
- Texts are [not part of the window](bugs/W541-imported-history-delays-join.md). A box is current without them, and a request expedites the one that it needs.
