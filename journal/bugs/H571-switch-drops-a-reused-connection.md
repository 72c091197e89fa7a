# H571: A switch dropped the next request of a client that reused its connection

**Found by** an independent test (`rollouts/keep_alive_request_dropped_at_switch`). 7 of 9 switches failed one request of the Ollama client.

**Cause.** The box closed a connection right after a response that had promised to keep it.

**Fix.** From its turn on, a box sends `Connection: close`, and it restarts only at an instant without any connection (`connection_gate.rs`). Passing connections to the new process would not work with TLS.

**Cost.** An idle connection delays the switch until its usual timeout, at most 30 s after its last response. With sharing off, the secret delay hides that as it hides an answer of that length.

**Tests.** `switch_keeps_the_promise_of_keep_alive_and_the_owner_token`.
