# W20: `kvmesh ask` and the page showed a cut-off answer as complete

**Found** by a model, with the case `clients/ask_hides_truncation`.

**Cause.** Both read `done`, and ignored `done_reason`.

**Fix.** `ask` prints a warning, its JSON has `done_reason`, and the page shows a notice. The exit status stays 0, because scripts pass `--max-tokens` on purpose. `ask` also fails after 120 s without a byte, instead of waiting for ever.

**Test.** `ask_reports_a_truncated_answer`, `silent_stream_times_out` and `test_truncated_answer_is_marked_and_survives_a_failed_refresh`.
