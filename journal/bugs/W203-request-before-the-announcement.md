# W203: A request that had waited for a text was laid out without it

**Found** by `kvmesh-lab fuzz --clients`, seed 14, the first fuzzer cases whose prompts select a template: a box that had just joined gave another answer than a box without a cache.

**Cause.** The request took the text from the log as soon as it was loaded. The node's index of published texts follows a notification, which came later.
So the prompt had no published part. It fetched nothing, and with a model that has no tool format, its tools preceded the template instead of following it.

**Fix.** A submission first updates the index. The names that changed are kept for the notification's handler.

**Test.** `regressions/request_before_the_announcement.case.jsonl`.
