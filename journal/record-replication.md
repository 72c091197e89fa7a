# Replicating members and records

## Problem

Every box needs the member list, the operator's changes and popular template texts, with no master, no
clock, and under 5 packets/s for an idle mesh of 600. A 200-byte record appears about every 50 s at the
peak, and a trending 7 KB text is useful only if it arrives within seconds.

All figures are from one seed of `crates/kvmesh-net/tests/mesh`, or of a variant of it that printed
progress every 20 virtual seconds. The final ones are in [the runs before 0.5.0](runs-before-0.5.md#records).

## Structure

One last-writer-wins set of signed records carries everything, so there is one protocol to get right.
These alternatives were rejected by arithmetic, and not built:

- Periodic gossip: one exchange per box every 10 s is 120 packets/s when idle.
- Acknowledging every push: a flood crosses each of about 1,800 links once, and ACKs would double that.
  A box has about six links, so redundancy covers losses. Only urgent, operator and membership records
  are acknowledged.
- Nearest neighbors alone: three nearest can form closed clusters. A link to the successor in ID order
  guarantees connectivity, at the price of one distant link per box.
- QUIC streams for downloads: 9 to 13 packets of handshake for a 6-packet record, and a fixed window
  that never backs off. Chunked requests serve a 7 KB text and a whole join with one mechanism.

## Joining 600 boxes at once on `building`

The member list is 330 B per box, so 600 boxes must receive 119 MB in all. I expected the join address
to be the bottleneck. It was the distant links, which pay for every hop and share a few radios.

| Version | Time until every box lists all |
| --- | --- |
| `946cc1d`: fixed retry intervals, 6 requests in flight, random links, 1 s push delay | Not done after 600 s (193 known to the first box after 160 s); 100 boxes took 90 s and 50,000 packets |
| Retries follow the round-trip time, one request in flight, push delay grows with the member count | 519 known to the first box after 260 s |
| `a4e45d9`: also sample about ten members, and link to the fastest | 420 s, with a near-collapse from 100 to 160 s |
| `fcdfe2e`: also select no new successor while the list grows | 240 and 273 s in two runs; 100 boxes now take 17 s and 12,000 packets |

The collapse was a feedback loop: a timeout failed a link, its replacement started a sync, and the sync
caused more timeouts. A box also went through several successors as its list grew, each distant.

The goal of a few CPU seconds was missed: the join takes about 20 s of one core in the simulator, even
though a process verifies each record once. Sending the fields that all members have in common once per
datagram would save about a third of the bytes; it was not tried.

## A 7 KB immediate record to 600 boxes on `building`

| Version | Median | p95 | Last box | Packets |
| --- | --- | --- | --- | --- |
| `fcdfe2e`: distant links wait 100 ms (neighbors in closed groups of 20, so not strictly comparable) | | | Over 20 s | |
| `3fe8a3c`: distant links wait 0 to 4 s at random; announcements are acknowledged | 1.5 s | 4.8 s | 20.5 s | 17,400 |
| `a2fa447`: a nearby holder takes over a distant download, whose window is 2 | 1.4 s | 2.8 s | 4.2 s | 14,100 |

The wrong guess was that the first announcement comes from the best source. An announcement crosses the
building much faster than the text can, so boxes committed to a distant source just before a neighbor
had the record.

## Operator changes

Versions are per template and come from the mesh, not from a clock. Three copies are not a majority, so
a partition can hold a confirmed version that another has never seen. The operator's computer therefore
remembers the last version that it signed. A review of that rule found a rollback: staging copies the
text in effect, so a stage through a stale partition would have restored the old text under a higher
version. Edits that copy from the box are now refused in that case.

Revocation does not catch up first. It did at first, which made it impossible to revoke the dead box of
a three-box mesh.
