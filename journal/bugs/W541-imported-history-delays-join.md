# W541: In an upgraded building, a new box inserted replaced texts for over a minute

**Found** by an independent test (`commands/imported_history_delays_join`).

**Cause.** An imported entry is accepted only with its blob. A merge downloaded those one at a time, and a box asked each holder for one blob at a time.

**Fix.** A merge downloads the blobs of two pages at once. For blobs that a request or a command waits for, a box sends a holder up to four queries, which is what a holder of 0.8.0 queues.
It does so only once that holder has delivered a chunk, and not in congestion. The limit of five such queries became one of 40 awaited chunks, so that long texts put no more bytes in flight than before.

**A second cause** showed when the case was repeated: one run in three had no text at all after 60 s. Holders withhold texts from a box that lacks a closure, and an imported closure needs its own blob.
If the merge had asked for other blobs first, those withheld queries kept their holder's only slot. A closure's blob now precedes all others. The test loses the closure's first pages, and takes 76 s without that.

**Limit.** These blobs still take a round trip per four and holder, so they are not bounded by bytes alone: 6 times the link's time in the test. A wider window needs another message.

**Test.** `new_box_gets_imported_entries_in_less_than_a_round_trip_each`: 360 revisions of 2 KB at 140 ms take 10.5 s instead of 73 s, and 15 to 17 s with that loss.
