# S48: the guides sent API keys and prompts through the neighbors in plain text

Both guides set `http.listen_address=0.0.0.0:11435`, and the server had no TLS. On a multi-hop mesh, neighbors relay that traffic. The only warning was the last paragraph of one page.

[The decision](../tls.md) has the fix and its alternatives. `tests/server/tls.rs` records a command's bytes at a relay: with plain HTTP they contain the key and the question, and with TLS neither.
