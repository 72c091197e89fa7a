# After 8 s of loss, a box lacked a name and served a withdrawn one

**Found by** a model that tested 0.6.0: `network/missed_name`.

**How it showed.** The last box caught up after 21 minutes.

**Cause.** Names are pushed without acknowledgements, and only the repair every 30 minutes made up for a loss.

**Fix.** The [periodic comparison](W3-missed-records.md) covers names and withdrawals.

**Test.** `name_and_withdrawal_reach_boxes_that_lost_packets_for_8_s`.

**Not kept.** Acknowledging those pushes too raised a naming to 8.5 packets per box, above its budget of 8.
