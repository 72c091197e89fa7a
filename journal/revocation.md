# Revocations: old disks and dead links

Release 0.2.0 had two known faults. A box that restarted with an old or empty disk served a revoked box
until its first sync, 2.5 to 7.5 s after the start or, in a partition, for ever. And seed 16 of 600 nodes
got a revocation after 77 s, because 23 scattered boxes were on one side of a partition and all their
links crossed it. All figures are from the simulator.

## Whom a starting box serves

A box cannot tell an old disk from a current one, so every start is treated as suspect. It serves a peer
once it holds all revocations of a **witness** other than that peer. Two witnesses clear everyone.

| Option | Why not |
| --- | --- |
| Wait for a full sync with two peers | After a power cut all digests differ, and all boxes would refuse each other. An empty disk needs minutes |
| Put a digest in the Noise handshake | It would cost no packet, but 0.2.0 rejects trailing bytes in a handshake |
| Count a peer's own request as its testimony | It halves the packets, but a revoked box can replay a recorded initiation to a new process |
| Accept only witnesses that have caught up themselves | Nobody has after a power cut |
| A majority | 300 round trips per start, and a revocation is confirmed by three boxes anyway |
| Serve everything after a timeout | A revoked box that is alone with the restored one would just wait |

The chosen request, `ListRevocations`, carries one digest and is answered by a box that has not caught up.
It goes to the three nearest neighbors and the successor, which are about to become links, so its
handshakes are reused. A full sync also makes a witness, which covers peers of 0.2.0.

Witnesses count only when a round ends. With the first response deciding, boxes that were off together
during a revocation would vouch for each other. The successor is in the first round for the same reason:
it rarely shares an outage with the neighbors.

**Summaries are the exception.** Two neighbors that reach no third box owe each other their catalogs within
30 s. To the restarted one, that is the same as being alone with a revoked box. One of the two rules had to
yield, and a summary is the least that a box can give, so it goes out after 10 s. Blocks, texts and records
never do. The price: a restarted box of a larger mesh neither serves nor fetches from the only peer that it
reaches. I first wrote that this needs two restarted boxes, but one is enough, as the package's upgrade test
showed. That test and one other real-process test had relied on such a pair.

A refused `Compare` gets no response. A partial list would have passed for a complete sync, and the
operator's edits rely on that. Writing this showed that a sync whose downloads timed out already counted
as complete; it no longer does.

## Reaching a box without working links

The receiver is silent and does not know that it is cut off, so the holders must find it. On a side of
`s` of `N` boxes, a random member responds with probability `s/N`. If each holder asks until `k` have
responded, a side sends about `kN` requests whatever its size, and misses a box with probability
`exp(-k)`. I chose 16. Asking neighbors first keeps this off the relays, and a box stops after 8 requests
if 6 are answered, so a healthy mesh pays about as much as for the former reminders plus their responses.

The same survey, with 2 responses instead of 16, finds witnesses after a start and peers after a loss of all
links. It replaced the reminders, the announcement on join and `ensure_first_sync`. Two additions stay,
because no survey runs when a partition heals: a failed link is retried every 10 s while its peer may lack a
revocation, and a recovered neighbor gets one comparison.

Rejected on paper:

- Walking only the ring of IDs. It is complete, but advances a few boxes per 6 s, so 23 scattered boxes need
  over a minute. It remains as a slow second walk, for a single distant box on a side whose other boxes all
  have healthy neighbors. Its rate does not grow: congested relays would look like a partition to all 600.
- Repeating surveys for ever. One isolated box would send 26 packets/s.
- Heartbeats on links. 1,800 links within 60 s are over 60 packets/s, against an idle budget of 5.

| Measurement | 0.2.0 | With the survey |
| --- | --- | --- |
| Seed 16 of 600 nodes, slowest revocation | 77 s | 5.0 and 6.5 s on two versions |
| `faults-building`, control packets/s, seeds 1 and 2 | 216.5, 212.0 | 217.3, 210.3 |
| `measure_revocation`, slowest of 56 trials: running boxes; restarted ones | 12.7 s; 7.6 s | 6.2 s; 3.2 s |
| 200 boxes, sides of 2, 10 and 24 | The first is not reached in 30 s | 6.5, 11.0, 9.2 s |

Six of the first eight tests in `tests/mesh/{catch_up,partitions}.rs` fail on 0.2.0. The other two bound the cost.

## What the sweeps found afterwards

- **Joining boxes, small seed 1866 (46 s) and large seeds 47 and 55 (up to 158 s).** A joining box knows only
  the join address, and retried it up to 45 s apart. I took seed 47 for congestion by 60 member list
  downloads, which was wrong: the box was 16 lossy hops away, and lost 24 requests in a row. A round now has
  12 attempts instead of 3, rounds are at most 24 s apart, and a failed `Join` is repeated without a new
  identification. A regression test with random loss did not separate the versions (0 late joins of 100 for
  both at 60 % loss, 14 against 7 at 75 %), so the test drops exactly 24 packets.
- **That was not enough.** Seed 47 still took 102 s, and seed 55 failed with two of four neighbor counts. The logs showed
  three more causes. The survey's 45 s ran from the start, and had ended before the join listed any member. A
  box compared with its join address only after hearing from it, 3 times and then every 30 s. And the download of the
  revocation had 6 attempts. Fixing the first two gave 13 to 80 s over eight runs of both seeds; with 30 attempts for
  the download, 17 to 40 s over five.
- **Comparisons as round-trip samples.** Asking the join address at once slowed a lone join (mean of 12 seeds: 20.0
  against 17.4 s, which may be noise). A small packet makes a distant box look like a near source of the member list,
  so comparisons no longer count as samples, and the join address is asked only after 3 s.
- **A test on its limit.** A new mesh of 100 boxes may send 70,000 packets. Over 12 link seeds the mean was 70,900 before
  these fixes and 70,100 after, and the test's own seed flipped from passing to failing. Doubling the delay of membership
  pushes in meshes under 200 boxes gave 69,200, which is hardly above the noise. The test passes, but 3 of the 12 seeds would not.
- **A side of two boxes in 600 took 88 s** in one of 15 trials on three versions: each member got about two requests, and both were
  lost. A holder that has asked everyone and has under 3 responses now triples its rate; the same trial took 36 s.
- **Small seed 3344, a catalog 17 s late.** I suspected the new wait for a witness. The box needed 42 s to
  start: its card had refused writes for three hours, and each retry had left a temporary file under a new name.
- A box without saved neighbors waited 2 s for them. It now waits only until they are loaded.

## Repair interval

One seed of `idle` had 5.8 packets/s, of which 3.8 were repairs of advertisements that gossip had missed.
An interval of 40 instead of 20 minutes left one of 600 boxes without an advertisement for over an hour,
which fails the benchmark in `tests/mesh/scale.rs`. It is now 30 minutes.
