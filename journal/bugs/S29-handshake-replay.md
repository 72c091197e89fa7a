# S29: A handshake's message can be replayed after a restart

**Found** by a model that read the code. The replay window was [only in memory](../transport.md), and the first message travels inside the handshake.
The window was also lost after five starts of the sender, or two idle days.

**Fix.** A box saves the number of each peer epoch's latest initiation in `state/handshakes`, and refuses those up to it once their window is gone. No packet changes, so it also covers senders of 0.6.0.

**Tests.** `replayed_handshake_is_not_delivered_after_a_restart` and `handshakes_of_many_epochs_are_not_delivered_after_a_power_cut`.

**Cost.** A write of 10 bytes per remembered epoch, at most 40 KB, after an initiation: at most one a second, and one a minute after the first 16.

**Open.** An initiation that is not saved yet at a crash can be replayed once (`known_issue_handshake_just_before_a_crash_is_not_delivered_again`).
So can any after the loss of the file, or after 4,096 newer epochs. Without a clock, a receiver can only refuse what it has saved, or what fails a challenge.
Saving before the delivery would put an fsync into the round trips by which boxes choose neighbors, and a failed card would end all traffic.
A challenge would double the packets of each first contact, which dominate after a power cut.

**Why there is no third way.** A receiver that delivers the message before a write and before a reply has the same flash after a crash, and no clock. It cannot tell the replay from the original, so it accepts both or neither.
After the loss of `state/`, a write does not help either.

**Failed attempt.** I made every initiation empty, so that its message follows the response. That is a challenge, and uses the path that 0.6.0 has for large messages. The replay test passed.
But a first call took 4 packets instead of 2, and 15 other tests of the transport, the mesh and the catalogs failed. Among them, catalogs missed their 60 s after a power cut on slow links,
a group behind a lossy link did not synchronize in time, and a new mesh exceeded its packet budget. Those promises concern ordinary faults, and the replay repeats one authentic message, so I undid it.

**A link's expiry.** A viewing box can withhold a link from a box, whose 12 hours then start later. That box sees the same bytes as if the operator had just created the link with a clock that is behind, and has no clock of its own.
Only a challenge that the operator signs for each box could tell them apart. The viewing box still gets at most 12 hours of each box per link.
