# W1040: After a handover by two of three, a command can miss a confirmed edit

**Open.** It is what remains of [W870](W870-closure-hands-over-with-two.md), with the same history: A and B replace {A, B, C}, and B gets its earlier card. A command that reaches only B and C sees the former set and text. It confirms no edit, which needs all three, but it can hand over again.

**Why it stays.** B and C have the flash and the messages of a building whose A has failed and whose B has restarted. So a command cannot refuse the one without the other, and `quorum update` must work there, or a dead member would need a recovery. A warning was not built.

**Test.** `known_limit_handover_by_two_members_of_three_survives_a_restored_card`.
