# X8: Links with 50 % loss counted as disconnected

A model found this by reading the lab's checker. The manual excused a deadline only at 95 % loss, which is the checker's threshold now. It also added loss and corruption, although only a frame that is not lost can be corrupted.

**Test.** `loss_excuses_a_delay_only_from_95_percent`, which fails with the old threshold.

No workload or fuzz seed has links that bad, so I measured them: 40 deltas each way over one lossy link, in flat meshes of 2, 12 and 60 boxes. With [P5's fixes](P5-late-catalogs-in-large-seeds.md),
none of 4,680 was late at 50, 60 and 75 % loss, and 4 of 1,560 at 90 %. That is [P53](P53-sudden-heavy-loss.md).
