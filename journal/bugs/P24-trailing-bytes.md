# P24: Bytes after a body prevented cancellation

**Found** by a model, with the case `clients/trailing_bytes_prevent_cancel`: an abandoned answer ran to its end.

**Cause.** hyper polls for the end of the stream only while its read buffer is empty.

**Fix.** Each connection also watches its socket for a hangup, every 0.5 s while it has unread bytes.

**Test.** `disconnect_cancels_a_request_with_trailing_bytes`.
