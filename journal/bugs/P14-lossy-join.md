# A box that joined at 90 % loss lacked the templates for minutes

**Found by** a model that tested 0.6.0: `records/lossy_join`.

**How it showed.** The box became a member, but still lacked a short template after 333 s.

**Cause.** The [copies of its packets](../lossy-joins.md) ended with the join, and one round trip in a hundred succeeds without them.

**Fix.** If no link has synced 5 s after such a join, the box downloads the confirmed records and then the others from the join address, with copies.
It stops at the first sign of congestion. The revocations still come first, so the limit on the peer's copies cannot delay them.

**Test.** `box_that_joins_at_90_percent_loss_gets_the_templates_and_the_members`. With 40 seeds, 39 joins met its 120 s. The case passed three times, each after 62 s.

**Cost.** Such a box uses up that limit: 200 KB, and then 2 KB/s until it has synced.
