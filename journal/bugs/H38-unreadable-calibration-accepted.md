# H38: `config set` accepted a calibration that the service cannot read

**Found by** a model. The box then did not start. The same check refused a model with mode 600 in the service's data directory, which the service would have read.

**Cause.** H37's fix checked only the model, and ignored that each start gives the service the files in its data directory.

**Fix.** It checks both files, except within that directory.

**Test.** `calibration_must_be_readable_too` failed before the fix. The exception has no test, because it needs the service's real directory.

An independent model found that `model.state_format=coded` skipped the check. It no longer does (`state_format_that_needs_an_unreadable_calibration_is_refused`).
