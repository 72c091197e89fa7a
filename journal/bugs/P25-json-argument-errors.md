# P25: Invalid arguments printed no JSON

**Found** by a model, with the case `operator/json_argument_errors`.

**Cause.** The argument parser exited before the handler that prints errors as JSON.

**Fix.** If parsing fails and `--json` precedes any `--`, the error's first paragraph is also printed as JSON. The exit status stays 2.

**Test.** `invalid_arguments_print_a_json_error`.
