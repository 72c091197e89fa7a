# H47: A final assistant message could occupy the schema queue for minutes

**Found by** a model that read [the grammar](../output-grammar.md). No release has it.

**Cause.** The grammar bounds the work for one value, and followed the client's start of the answer in the server's process, before the check of the context's size and without cancellation.
On a loaded machine, 40 KB of `1,` took 15 s with 64 nested unions, and over a minute with a union of 2,000 constants. An object of 80,000 keys took 10 s. A body may have 1 MiB.

**Fix.** The schema process follows the prefix first, within its limits on CPU time and memory. The engine repeats only work that has passed them.

**Rejected.** Counting steps would need a count at each loop over keys and alternatives. A cache of expansions fails with two alternating values.

**Tests.** `long_prefix_is_followed_only_within_the_time_limit`.
