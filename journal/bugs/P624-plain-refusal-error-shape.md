# P624: The 403 for plain HTTP has OpenAI's error shape under `/api/`

**Open.** An independent test found it, and `tests/reproductions/requests/plain_refusal_error_shape.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise. Minor, but this is the error that Home Assistant's Ollama integration gets if `http.plain_networks` is wrong.
**Promise:** CL20 (docs/clients.md, "Streams and errors"): an error is `{"error": "text"}` under `/api/`.

**Steps:** set `http.plain_networks` to another network, and send `/api/chat` without TLS.
**Expected:** 403 with a string in `error`, as for an unlisted `Host` (the control).
**Got:** 403 with `{"error": {"message": ..., "type": ..., "param": null, "code": null}}`.
**Repeated:** 3 of 3 runs; the control passed 3 of 3.

**Cause:** crates/kvmesh/src/api/tls.rs:38-44. That router lacks the layer `translate_ollama_errors`.
**Same mistake:** by reading, it also lacks `count_unauthorized` (crates/kvmesh/src/api/mod.rs:177), so the page does not count these refusals (CL26).
**Remedy:** add both layers to it.
