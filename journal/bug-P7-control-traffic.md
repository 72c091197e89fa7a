# P7: Control traffic exceeds 250 packets/s

**Open.** Found by a model, with the case `network/one_way_traffic`, which has 357 packets/s among 60 boxes. Its report blames the retries of summaries to boxes that nobody hears. A fix of those was begun, and not finished.

Two fixes of 0.7.0 made this worse. The periodic comparison of records [adds 50 packets/s](cost-of-0.7.0.md) among 600 boxes. And publications are not paced any more:
1,000 texts a second apart take up to 1,692 packets per box in five minutes, against 114 before and a limit of 125.

**Test.** `test_known_issue[P7]`.
