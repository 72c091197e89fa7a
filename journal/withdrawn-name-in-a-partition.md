# A backup spreads a withdrawn name in a partition

A box names a text while it is isolated, and its card is copied. It reaches three boxes, withdraws the name, and is restored from the copy among two boxes that saw neither command.
Those three list the name until the partition heals. 0.7.0 held an unconfirmed name back, and its test asserted that; the review in [audit.md](audit.md) asked whether the change is a wrong answer.

It is not, and it stays:

- A name contains its text's digest, so a request gets that text or a 404, never another text.
- The three boxes are in the same state as any that have a name and miss its withdrawal, which 0.7.0 allowed too. The withdrawal wins when the partition heals, and the test asserts that.
- An unconfirmed change keeps spreading by design. Holding it back needs the pending names that lost confirmed ones (L40).
- With a quorum set, the restored box cannot become current in that partition, and says so. Without one, three boxes are all that any command asks.

The last argument was wrong: the boxes that receive the text do stay current. [W406](bugs/W406-old-card-spreads-withdrawn-name.md) withholds it.
