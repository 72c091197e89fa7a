# H15: Connections that stopped reading blocked the server

**Found** by a model, with the case `clients/stalled_readers_block_server`: 256 such connections left no slot for a prompt.

**Cause.** Writes had no timeout, and an evicted connection completes its response first.

**Fix.** A write that makes no progress for 30 s closes the connection.

**Test.** `connection_whose_client_stops_reading_is_closed`.
