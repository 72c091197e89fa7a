# W780: a box that was cut off during a join stayed current

**Found** by the saved fuzz case `withheld-answer-uses-the-engine`, once a publication's second entry had changed its timing. A box was revoked 3 s after a power cut, and still called its template current 99 s later. The manual allows 50 s.

**Cause.** A join suspends the periodic comparison, which is what detects an outage. The box had become current, lost its links, and began to join. The join address kept identifying itself, and ignored the requests, so the joins followed each other almost without a gap.

**Fix.** A join suspends the comparison only while the box is not current.

**Cost.** A current box that joins sends its periodic comparisons meanwhile.

**Test.** `box_that_is_cut_off_during_a_join_notices_the_outage`.
