# A failed log write ended a task, and the process ran on

**Found.** A model that tested release 0.6.0 found it with `storage/unwritable_log` and `upgrade/log_write_panic`.

**Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics. The spawner dropped each task's handle, so nothing noticed.

**Fix.** That report is off. A panic in any task of the platform aborts the process, which the service restarts.

**Tests.** `unwritable_log_stops_no_task`, `panic_of_a_task_ends_the_process`.
