# P628: The guide said that most of the quorum confirms a change, but three of five do not

**Found** by an independent test, `usage/majority_does_not_confirm`. With two of five boxes off, an edit exited with 3.

**Cause.** The guide was wrong. A write quorum shares two members with every read, so that one restored card hides nothing, and that is a majority plus one in an odd set.

**Fix.** The guide gives the numbers. A majority was rejected, because the model of the quorum then [finds a wrong answer](../quorum-evidence.md#the-rules).

**Test.** The script, which checks the sentence against five boxes.
