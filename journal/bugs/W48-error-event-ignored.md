# W48: Open WebUI hid an Ollama stream's error

**Found by** a model, with the unchanged Open WebUI. After SIGTERM, it stored half an answer as complete. This was a regression from the fix of W21: 0.6.0 broke the connection instead.

**Cause.** Open WebUI ignores a line with `error`, and takes the stream's end for success. That hid every late error.

**Fix.** The line also has the error as its content, so the resident reads it at the end of the answer. The official clients raise before they read that.
Breaking the connection after the line would not show behind a proxy with HTTP/1.0, and a client that reads the whole body would lose the message.

**Test.** `test_late_error_is_visible_to_a_client_that_reads_only_the_content`.
