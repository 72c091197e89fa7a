# P78: Overlapping publications were downloaded as background traffic

**Found by** a model, when an unrelated change of timing made a test fail.

**How it showed.** Of 20 texts of 7 KB that were published within 2 s, the last reached some of 200 boxes after up to 55 s, of the 60 s that they may take. The test allows less.

**Cause.** Only two such records are expedited. The others yielded to congestion like records without a deadline.

**Fix.** For a minute after a box has got a publication, all its downloads of large records are expedited. On six topologies, with and without a tree, the longest delay fell from 55 to 20 s,
and the most packets per box from 475 to 441.

**Failed attempt.** Delaying a comparison's repair by 8 s during a series, so that it does not overtake the batches, changed neither.

**Cost.** In that minute, long shared texts also yield less to congestion.

**Test.** `overlapping_publications_on_slow_links_are_confirmed_and_spread_at_once`, which failed without the fix.
