# One-way loss caused a storm of retries

**Found by** a model that tested 0.6.0: `network/one_way_traffic`.

**How it showed.** With all packets of 12 of 60 boxes dropped, the mesh sent about 340 packets/s.

**Cause.** A box that heard its neighbors took their silence for loss, and repeated each summary four times a second. Each ping of a neighbor counted as its recovery, and
started those retries and a sweep of pings again.

**Fix.** After 150 requests in a row to peers that it hears, without any response, a box concludes that nobody hears it. Until the next response it repeats a summary every 15 s,
starts no sweep, and answers each neighbor's pings at most every 10 s.

**Test.** `one_way_loss_stays_within_the_packet_budget`, in which every box saves a block at once. It fell from 415 to 151 packets/s. The case had 156, 173 and 178.

**Earlier attempts.** Slowing only the summaries, and only after a minute without a response, gave 286: that minute had a third of all packets. Suspending the sweeps as well gave 267.

**Cost.** After the loss ends, such a box is slow until one of its requests gets a response.

## Bulk publications (partly fixed)

Since [L1](L1-edit-lost-in-batch.md), 1,000 texts a second apart took 1,700 packets per box in five minutes, against 114 in 0.6.0. Half were floods: a fallback push or a periodic comparison delivered a text ahead of its batch, and its receiver pushed it over all links.
During a series, those pushes are delayed, and in a large mesh a comparison waits 2 s. That gives 834 (`publications_a_second_apart_are_not_overtaken_by_floods`). The cost is that a text of a series can take about 45 s to bypass a dead box.

The texts of those five minutes alone need over 500 chunks per box. With each due within 60 s, only making the operator's command wait could reach 125, and that was not built.
