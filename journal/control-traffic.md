# Control traffic under faults

**Problem.** The `faults` workloads used about 360 control packets/s on seed 1, against a budget of 250.
All figures are from `kvmesh-lab simulate` with a cached mesh, seed 1, one run each. A temporary patch
labeled every packet with its message type, responses included. Runs of nearly the same code differ by
10 to 20 packets/s, mostly by whether a template trends, so smaller steps below are read from their own
message types and not from the total.

| Packets/s, `building` / `flat` | Before | After |
| --- | --- | --- |
| Summaries | 142 / 125 | 86 / 97 |
| Record pushes | 79 / 78 | 40 / 37 |
| Record pulls, comparisons and listings | 25 / 32 | 30 / 32 |
| Discovery by wiped and changed boxes, and the links that they displace | 53 / 59 | 29 / 27 |
| Pings and pongs | 31 / 38 | 10 / 14 |
| Template texts | 27 / 18 | 8 / 7 |
| Total, with rendezvous and handshakes | 365 / 358 | 209 / 219 |

## What each change gained

| Change | Gain in packets/s | Cost |
| --- | --- | --- |
| Fewer pings per box, and `RepeatLink` answered at once. It had waited for the neighbor's own search, while the two boxes pinged each other in a loop | About 20 | |
| Gossip: an advertisement crosses 2 links per box, and is announced later over the others. Membership updates lose their acknowledgments | About 25, after the extra pulls | See below |
| A wiped box that regains 8 neighbors skips its search | About 20 | It has fewer neighbors until the others next save a block |
| Texts are compressed | 5 to 10 | No pulls between 0.1.0 and 0.2.0. The workloads' words are random letters; prose shrinks more |
| A box with a rare fingerprint measures just its peers; membership updates wait twice as long; trending advertisements lose their acknowledgments | 9 to 16 | A new address spreads more slowly |
| Fewer replica jobs, see [placement](placement.md) | About 65 | |
| [Robust retries](summary-retries.md) | Up to 10 more than the leanest schedule | |

Without the change to replica jobs, the total was 281 / 274. So the protocol changes alone do not meet the budget.

| Workload, seed 1 | Before | After |
| --- | --- | --- |
| `peak-building`; `peak-flat` | 116; not run | 88; 71 |
| `house-update-building` | 553, other seeds | 381 |
| `cold-start-building` | 436, other seeds | 269 |
| `idle-building`; `idle-flat` | Not run | 3.4; 2.8 |

I did not find or rerun the idle seed that had 9.4. One advertisement in those five minutes would explain
it: that cost 2,000 packets and now costs 1,300, which would still exceed the idle budget.

## Gossip

With 600 boxes, an advertisement takes 1,346 packets instead of 1,910. Of 20 advertisements 50 s apart,
boxes held 99.5 % at the end, and the rest 24 minutes later, from a repair. The benchmark had asserted that
all boxes hold all of them after 50 s. It now asserts 98 % then, all within an hour, and fewer packets. That
is weaker in delay. Meshes under 200 boxes, bursts, and all other records
still use every link.

A spanning tree would take 600 packets, but at 2 % loss per hop it needs acknowledgments, and so 1,200.

## Acknowledgments of deltas stay

A delta and its acknowledgment are 48 packets per save, and I looked for a way to drop the second half.

| Option | Objection |
| --- | --- |
| Piggyback on the neighbor's own delta | A box saves about once in 200 s, so about 5 % of acknowledgments could wait for one |
| Acknowledge cumulatively | The next delta rarely comes within the 30 s in which a loss must be repaired |
| Negative acknowledgments | A neighbor notices a gap only at the next delta |
| Send twice, without acknowledgment | The same packets, and 6 % lost on a degraded link |

None was built. Only fewer saves reduce this share.

## Cost of records in 0.5.0

In virtual time, with all boxes started at once and joining through one address. Each box is then given
its 24 nearest boxes in the `building` geometry as neighbors. One seed; the figures do not
depend on the hardware (32 vCPU AMD EPYC VM, shared).

```sh
cargo test --release -p kvmesh-net --test mesh scale -- --include-ignored --show-output
```

| | `building`, 600 | `flat`, 600 | `building`, 1,000 |
| --- | --- | --- | --- |
| Until every box lists all | 247 s | 54 s | 508 s |
| Packets for that | 405,000 | 291,000 | 1,169,000 |
| Idle, packets/s | 0.64 | 0.58 | 1.17 |
| Packets for a `Normal` record of 200 B | 1,271 | 1,261 | 2,105 |
| An `Immediate` record that compresses to one datagram: median, p95, last box | 0.25, 0.45, 0.6 s | 0.1, 0.1, 0.1 s | 0.15, 0.3, 0.45 s |
| Packets for that | 2,220 | 2,185 | 3,619 |
| With 20 % of boxes off: a short operator change, from confirmation to the last box | 0.8 s | 4.2 s | 5.0 s |
| With 20 % of boxes off: idle, packets/s | 4.1 | 4.0 | 6.9 |
