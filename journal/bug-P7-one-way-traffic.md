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
