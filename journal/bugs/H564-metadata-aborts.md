# H564: A flipped bit in a model's metadata aborted `serve` and `doctor`

**Found by** an independent test, `access/damaged_vocabulary_aborts`. With a duplicate token, both ended with SIGABRT and an assertion of llama.cpp that named no file.

**Cause.** llama.cpp checks some metadata only by assertions, and the box's own model is loaded in the process itself.

**Fix.** During a load, ggml's abort callback prints an error with the file's name, and exits with 1. `doctor` loads the model in a child process, as a rollout's check does, so it still prints its report.
A child process before every first start would also cover other signals, but would read the model twice, and on a read-only card at every start. It was not built.

**Test.** `metadata_that_fails_an_assertion_is_reported_with_its_file`, which fails with 0.8.0's program.
