# S29: A handshake's message can be replayed after a restart

**Open, not tried.** A model found it by reading. The replay window is [only in memory](transport.md), and the first message travels inside the handshake.
That a viewing box can postpone a link's expiry was not examined.

**Test.** `known_issue_replayed_handshake_is_not_delivered_after_a_restart` reproduces the replay.
