# P43: Two saved large cases had late catalogs again

A model reran the saved large cases after the first fixes of 0.7.0. One catalog took 129 s in `join-path-loses-95-percent-after-a-heal`, and 32.1 s in `one-relay-serves-many-slow-boxes`.

Any change moves these cases' timing, and both passed again before any fix, so neither original failure was traced. The first has joining boxes on lossy paths, like [P5](P5-late-catalogs-in-large-seeds.md),
and takes 16.4 s after those fixes. The second takes 22.7 s.

## The slow relay stays marginal

**Open.** It took 14 to 24 s in 15 shifted runs, and 14.9, 30.3, 20.0 and 22.7 s unshifted on four builds. Ten new seeds with 117 to 275 boxes at 0.5 Mbps took at most 17.9 s.

Records between distant boxes fill the relay's queues for up to 23 s. In the run of 30.3 s, a box on slow flash first sent a block's key 17 s after its start, and lost four attempts that congestion had spread over 12 s.

| Attempt | Runs | Worst catalog (s) |
| --- | --- | --- |
| None | 9 | 13.8 to 22.6 |
| One push in flight per distant link, and slow retries of distant pulls | 3 | 14.8 to 21.4 |
| Slow retries of revocations over distant links | 6 | 13.4 to 18.8 |
| All three | 9 | 14.0 to 22.4, with about half the drops |

None was kept: the gain is within the noise, and each delays records.

Later builds took 19 to 41 s unshifted, and 16 to 32 s in eight shifted runs. In the run of 41 s, the late holder was the relay itself, and its own requests took up to 18 s.
Its deltas wait in the queue of the forwarded records, and most senders of those measure no delay. [Faster attempts](P53-sudden-heavy-loss.md) did not help: the mean of four shifted runs was 23 s with and without them.
A separate radio queue for summaries was not tried, because neither the transport nor the simulator has one.

`downloads-starve-the-relays-of-a-slow-half` took 33 s on one build, and 17 and 22 s on two shortly before it. That run was not traced, so it may have another cause.

On `3629c297` the saved case took 27.2 s, and 45.2 and 30.1 s with its events shifted by 13 and 47 ms.
`restart-of-a-third-on-slow-and-lossy-links`, which had a late catalog on an earlier build, took 24.4 s shortly before that commit, without a fix for it.

**Test.** `test_known_issue[P43]` is the copy with 13 ms. Any change of the protocol moves its timing.

With [the fixes of P641](P641-late-catalogs-with-free-routes.md), the saved case took 29.8 s and that copy 18.7 s. Neither fix concerns the relay's queue, so this stays open.
