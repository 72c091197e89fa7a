# H3: One schema blocked all prompts for minutes

**Found** by a model, with the cases `clients/schema_compile_hang` and `engine/schema_compilation_blocks_engine`.

**Cause.** The engine's only thread compiled without a deadline or cancellation.

**Fix.** A trial in [a limited process](H2-schema-memory.md) precedes the submission. A disconnect or a shutdown kills it. The engine only waits for a grammar that has passed. With trials in arrival order, ten slow ones delayed an ordinary schema by 20 s. A trial that must wait therefore gets 0.2 s first, and only then queues behind the slow ones.

**Test.** `later_trial_overtakes_a_slow_one`, `each_limit_ends_only_the_schema_process`, `validation_has_a_time_limit` and `cancellation_ends_a_compilation_before_its_time_limit`.

**Cost.** Trials run one at a time, so a request with a schema can wait for others' trials. A plain prompt never does.
