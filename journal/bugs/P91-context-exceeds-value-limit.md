# P91: A small box refused its own `context`

**Found by** a model that tested the real programs with 512 MB. After a table of 1,360 tokens that was padded with spaces, the next turn of `/api/generate` got 400 for its 13,194 JSON values.

**Cause.** [H21](H21-memory-with-f16.md)'s limit of 12,000 values assumed 5 bytes per token. `context` has a number for every 3 bytes, and a token may have 32. The limit of larger boxes could be reached too.

**Fix.** Eight numbers of a body's `context` count as one value.

**Cost.** Each body is scanned once more. By calculation, parsing the longest `context` briefly takes 9 MB on a small box, where the worst body took 4 MB.

**Test.** `eight_numbers_of_a_context_count_as_one_value` failed before.
