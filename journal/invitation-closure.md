# The cost of closing an invitation

All figures are from the simulator, on `building`, with boxes that run only the mesh. Each is one run of one seed.

```sh
cargo test --release -p kvmesh-net --test mesh scale::closure -- --include-ignored --show-output
```

**Problem.** Every operator must close the invitation, and right after 600 joins that failed with `NoQuorum`. A closure of 600 boxes is two
records of 19 KB, so each box sent 28 requests for them. It then treated each as a revocation, and sampled distant members.

## Options

| Option | Verdict |
| --- | --- |
| A closure that holds a digest of the list, or short ID prefixes | Released boxes could not enforce it. Not built |
| A new message with the differences from the member list | It needs a fallback for released boxes. Not built |
| **Rebuild the record from its first chunk** | Chosen, because no message or file changes |

The first chunk holds the header and the signature. The rest is the sorted IDs of the invitation's boxes, which a box already lists. It appends
them and verifies the signature. If its list differs, it downloads the other chunks as before. The second record is always rebuilt from the first.

A closure that expels no listed member has no deadline, so it starts no peer sampling. Pushes and syncs carry it, as they do an edit.
A box whose links are all down therefore gets it only when one recovers or is replaced. A closure that expels a listed member, or a peer that was
authorized by its certificate, is sampled like a revocation. A late closure cannot change an answer: until it arrives, the signatures of the invitation's
boxes do not count, and the box computes. It does still admit new boxes of that invitation, which all boxes with the closure refuse.

The first version also kept the peers' acknowledgments of the earlier revocations. A failed link was then retried every 90 s instead of every 10 s, and a
contact caused no comparison. Every closure now invalidates them. The table below was measured before that change.

## Results

Packets from the request of the view until 120 s after the confirmation. The two changes were not measured separately.

| Mesh | Before | After |
| --- | --- | --- |
| 100 boxes with neighbors | 5,548 | 1,893 |
| 600 boxes with neighbors | 73,912 | 10,367 |
| 600 boxes right after their joins | `NoQuorum` | 16,938 |
| 1,000 boxes right after their joins | Not run | 32,778 |

The last two rows include the remaining traffic of the joins. A record that fits one datagram takes 2,200 packets, so a closure still costs
about five of those: it is two records, and each is announced with an acknowledgment on every link, and then pulled.
The simulator still preinstalls its closure, so that its figures stay comparable.
