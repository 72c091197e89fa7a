# S29: A handshake's message can be replayed after a restart

**Fixed.** A model found it by reading the code. The replay window is [only in memory](../transport.md), and the first message travels inside the handshake.
A receiver that delivers it before a write and before a reply has the same flash after a crash, and no clock, so it accepts the replay too.

**Fix.** An initiation carries only an idempotent message. Any other waits for the session, which costs two packets and a round trip at a first contact.

| Service | Waits for the session |
| --- | --- |
| Any, by default | One-way messages |
| Log | `MarkVoter`, which could make a blank card vote with an old log |
| Neighbors | `Link`, `Unlink`, `Distances` |
| Rendezvous | `Holding`, `Handover`, `Withdraw` |

Two kinds of request stay in the handshake although a late replay has an effect, because they are most first contacts:

- A summary of one part, from an earlier process, replaces the neighbor's catalog. So a box that accepts one exchanges summaries again within 40 to 80 s.
- A lookup or a use report counts once per ID, but again after a restart has lost that ID. It changes an estimate by one use.

A box keeps the windows of 64 epochs per peer instead of 4, so that a few recorded handshakes cannot evict each other's windows and repeat without end.

**Tests.** `handshake_just_before_a_crash_is_not_delivered_again`, `initiation_carries_only_an_idempotent_request` and `catalog_recovers_from_the_replayed_summary_of_an_earlier_process`.

**Earlier attempts.**

- 0.7.0 saved the number of each peer epoch's latest initiation in `state/handshakes`, up to once a second. One that was not saved yet at a crash could be replayed, and so could any after the loss of the file.
  Saving before the delivery would put an fsync into the round trips by which boxes choose neighbors. The file is no longer read.
- With every initiation empty, a first call took 4 packets instead of 2, and 15 tests failed. Catalogs missed their 60 s after a power cut on slow links, and a new mesh exceeded its packet budget.

**A link's expiry.** A viewing box can withhold a link from a box, whose 12 hours then start later. That box sees the same bytes as if the operator had just created the link with a clock that is behind, and has no clock of its own.
Only a challenge that the operator signs for each box could tell them apart. The viewing box still gets at most 12 hours of each box per link.
