# P54: A joining box exchanges no summaries until it has the invitation's closure

**Open.** A model found this in the saved large cases, after [S27's fix](bug-S27-summary-to-revoked-box.md), and after the simulator began to close the invitation after the join.

**How it shows.** A catalog took 54 s in `sweeps-after-a-heal-fill-slow-links`. One build earlier, one took 85 s in `joining-boxes-resume-behind-slow-relays`. Each time, a joining box had a neighbor, received its requests, and did not respond.

**Cause.** A box sends no summary until it holds the revocations of a third box, which include a closure of 38 KB. In the first case, a partition cut off the holder that it was downloading from,
and it asked a reachable one only 42 s later. In the second, its downloads yielded to congestion at 0.5 Mbps.

**Rejected.** Sending summaries after 10 s again would restore S27. Not linking until then would pass the check, but give no box a catalog sooner.

**Tried.** An urgent download of the closure, in one run of the second case. The worst catalog took 29.2 instead of 69.5 s, but the worst revocation 39 instead of 9 s. It was not kept.

**Not tried.** Switching to a peer that has just responded.

**Test.** Those two saved cases. Which one fails depends on the timing: in the last run it was `joining-boxes-resume-behind-slow-relays`, with 54 s.
