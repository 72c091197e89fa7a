# No box served a template if the office box restarted just after publishing it

A model found this with the case `history/no_fetch_after_origin_restart`.

**Cause.** The certification existed only in memory, and the next one began 2 to 10 minutes after the start.

**Fix.** A box completes the certificates of its published and marked texts 5 s after its start, after each change of the members or templates, and after a closure.
It repeats a failed attempt three times before maintenance takes over.

**Test.** `published_text_is_served_after_an_early_restart_of_its_origin`. **Cost.** A box with an incomplete certificate asks its verifiers in the first minute after a power cut.
