# P602: A local command waited for a switch, and was then refused

**Found by** an independent test (`rollouts/local_command_refused_during_switch`). `kvmesh ask` reported a wrong API key.

**Cause.** The command had read the owner token of the previous process.

**Fix.** A process that replaces another keeps its token. `client record` detects the restart by the endpoint's new `start_id`.

**Cost.** None.

**Tests.** `switch_keeps_the_promise_of_keep_alive_and_the_owner_token`.
