# H2: One schema took up to 1,150 MB

**Found** by a model, in five ways: `engine/schema_min_properties`, `engine/schema_repeated_type`, `engine/schema_large_max_items`, `clients/known_07_nested_id` and `clients/schema_defaults_memory`.

**Cause.** The only guard was an estimate of what the compiler would do. One case exhausted memory in the guard itself.

**Fix.** All work on a schema runs in a child process, under `RLIMIT_DATA`, `RLIMIT_STACK` and a CPU timer. A box has at most two:

| Process | Work | Heap | CPU time |
| --- | --- | --- | --- |
| One at a time, killed at a disconnect | The estimate, the defaults, a trial compilation, or a validation | 24 MiB | 2 s per step |
| The engine's | The admitted grammar, and each token's mask | 32 MiB beside the vocabulary | 3 s, refilled by 0.1 s per token |

A trial alone would not bound generation, so the masks are computed in a child too. Suspended answers share it, and replay their tokens.
The child is the same executable, entered through a constructor, so that the lab and the tests use the same path as a box.

**A failed attempt.** The first version hung for 60 s on one schema. llguidance's panic hook resolves a backtrace, which exhausted the heap, and the allocation error
then waited for the backtrace's lock. The child removes that hook.

**Test.** `each_limit_ends_only_the_schema_process`, `schemas_that_defeat_the_estimate_are_refused_before_the_engine` and `real_model_replaces_a_killed_grammar_process`.

**Generated schemas.** `bench/audit_schemas.py` sent 6,000 in three runs, with SmolLM2-135M in the test profile on a busy server. No box failed, and all 1,500 ordinary schemas were answered. The box peaked at 342 MB and its children at 43 MB, and a plain prompt took at most 2.9 s.

**Cost.** A request with a schema or tools starts a process, and a new grammar is compiled twice.
