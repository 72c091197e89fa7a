# W21: A restart made half an answer look complete

**Found** by a model, with the case `clients/shutdown_stream_looks_complete`. Behind nginx, both official clients returned a truncated answer without an exception.

**Cause.** The process exited without ending its streams. HTTP/1.0 has no last chunk, so a close is a valid end.

**Fix.** At SIGTERM or SIGINT, a layer around the router ends each stream with its API's error event, and each other request with a 503. A crash can send nothing, so an HTTP/1.0 connection has `SO_LINGER` 0 until its orderly shutdown, and the kernel resets it.

**Test.** `sigterm_ends_each_answer_with_an_error` and `crash_resets_a_stream_without_framing`.

**Cost.** A client that does not read delays the exit by 2 s.
