# P54: A joining box exchanged no summaries until it had the invitation's closure

**Found by** a model, in the saved large cases, after [S27's fix](S27-summary-to-revoked-box.md), and after the simulator began to close the invitation after the join.

**How it shows.** A catalog took 54 s in `sweeps-after-a-heal-fill-slow-links`. One build earlier, one took 85 s in `joining-boxes-resume-behind-slow-relays`. Each time, a joining box had a neighbor, received its requests, and did not respond.

**Cause.** A box sends no summary until it holds the revocations of a third box, which include a closure of 38 KB. In the first case, a partition cut off the holder that it was downloading from,
and it asked a reachable one only 42 s later. In the second, its downloads yielded to congestion at 0.5 Mbps.

**Rejected.** Sending summaries after 10 s again would restore S27. Not linking until then would pass the check, but give no box a catalog sooner.

**Fix.** A box without a synced peer downloads closures urgently, from one peer at a time. If that peer delivers fewer than four chunks in 6 s, the next peer that responds takes over.
In the second case, the median wait for the closure fell from 93 to 6 s, and the worst catalog from 86.9 to 18.8 s. Nine of 58 waits still exceeded 30 s; they include pauses and power cuts, and were not traced.

**Wrong guess.** An earlier urgent download was dropped after one run in which a revocation took 39 instead of 9 s. That delay varies as much between builds: it was 56.5 s before this fix, and 20 s with it.

**Test.** `joining_box_downloads_a_closure_urgently` and `joining_box_replaces_a_holder_that_stalls_a_closure`, which both fail without the fix. Both saved cases and seed 7024 of 600 boxes pass.
Of the other 16 saved large cases, one showed S28, and two had late signatures, which they no longer have since P82's fix.

**Cost.** A joining box may download a closure twice. Its first download does not yield to congestion.

**Still open.** On 45741f2 and 4a4ab92, the second case fails again: during the joins, node 0 has a neighbor's block after 38 s. It was not traced, so it may have another cause.

On 3221e329, that case has at least three late catalogs, and the worst takes 55 s. They were not traced.

With [backpressure](../backpressure.md), which also limits the loss probes, three catalogs were late, and the worst took 43 s. So the probes were not the cause, or not the only one.
