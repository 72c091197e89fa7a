# P703: after a clock correction, a dropped staged text was staged again

**Found** by an independent test, `log/dropped_staging_returns`, after eleven publications.

**Cause.** A `StagingEnd` counted only while its publication's text was stored, and that text leaves the history of eight.

**Fix.** A later publication's text stands in for it. Every new publication also has an end of its own.

**Cost.** None.

**Tests.** `dropped_staging_stays_dropped_once_the_text_of_its_publication_is_deleted`.
