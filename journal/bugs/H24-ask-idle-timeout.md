# H24: `kvmesh ask` waited for ever for a silent box

**Found** by a model, by stopping the box during an answer.

**Cause.** The HTTP client limited only the time until the header.

**Fix.** `ask` fails after 120 s without a line.

**Test.** `silent_stream_times_out`.
