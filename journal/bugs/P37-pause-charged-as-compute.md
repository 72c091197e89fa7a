# A pause was charged as compute

A model found this with the case `core/pause_exhausts_compute_budget`: after a pause of three hours during a job, the office box signed no edit for days.

**Cause.** A job was charged its elapsed time, which also entered the measured prefill rate.

**Fix.** Both use at most eight times the expected duration.

**Test.** `pause_of_the_origin_is_not_charged_as_compute`. **Cost.** A box that really becomes over eight times slower is undercharged until its measured rate follows.
