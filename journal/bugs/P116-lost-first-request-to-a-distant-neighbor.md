# P116: a starting box does not repeat its first request to a distant neighbor

**Fixed.** Among 200 boxes with 2 % loss, a box starts while only two of its farthest neighbors are reachable. The test allows 18 s for the summary, and passed in 0.7.0. One of its eight boxes took 19.75 s, within the promised 30 s.

Its burst at 13.4 s reaches one of the two. Nothing reaches the other, until that one sends a request itself at 19.5 s. Without loss, the slowest box takes 13 s.
That the link lost the request is inferred. So is the reason for the silence afterwards: once any peer has responded, first requests are paced, and wait behind those to dead peers. The quorum read adds such peers.

`943444fc` replaced the test by one without loss and one with a limit of 30 s. The review objected, because that changes a fault test's limit after a failure. So the original is back, unchanged, as an expected failure.

**Fix.** A box whose direct peers are all silent while another peer responds is in a partition, and not on a flooded channel. Its first contacts are no longer paced. The slowest box took 14 s, and the test is an ordinary one again.
