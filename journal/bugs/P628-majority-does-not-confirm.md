# P628: The guide says that most of the quorum confirms a change, but three of five do not

**Open.** An independent test found it, and `tests/reproductions/usage/majority_does_not_confirm.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise (an untrue statement of the manual).

**Promise** (docs/operator-guide.md:87): "A change is confirmed once most of the quorum, a set of up to 15 boxes, and three boxes (or all, if fewer) have saved it."

**Steps:** five boxes, of which two are off. Edit a template.

**Expected:** exit status 0, because three of five are most of the quorum, and three boxes.

**Got:** exit status 3 after 60 s: "only 3 of the 4 required quorum members responded". With seven boxes, four are not enough either. `quorum show` has the right numbers.

**Repeats:** every run.

**Cause:** the write quorum deliberately shares two members with every read (docs/protocol.md:28), which is a majority plus one for an odd number from five on. The guide's example has three boxes, where that does not show.

**Remedy:** correct the sentence. The case also passes once the guide no longer has that wording.
