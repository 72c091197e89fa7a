# H4: Sixteen waiting requests took 606 MB

**Found** by a model, with the case `engine/queued_tools_memory`.

**Cause.** A job keeps its parsed tools, which take 50 times their text. The limit on bodies had released them.

**Fix.** Each request is charged for its parsed size until its answer ends, against 24 MiB for all. Past that it gets a 429.

**Test.** `waiting_requests_share_a_memory_limit`.

**Cost.** Only one request of the largest size can wait.
