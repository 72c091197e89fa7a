# X23: No published TTFT included the wait for a current template

**Found by** reading, after a stress test on real processes had waits of 60 s that no simulation showed.

**Cause.** The guide tells clients to select `house` as their model. The lab's client sent its text as a system message instead, and only the HTTP server resolved models, so the simulator could not have waited at all.

| Option | Result |
| --- | --- |
| Call the mesh's wait from the simulator | Not built: a second copy of the request path, which would drift from the server's |
| Run the HTTP server in the simulator | Not built: it needs sockets and the schema process, and neither affects the wait |
| Move the selection into the node, as `Node::submit_to_model` | Chosen. The server and the simulator both call it |

**The client.** A prompt selects a template if its instructions equal the latest publication, and that has been confirmed. Until then it marks the text, since a client could not rely on the name yet.
The edits of one name run one after another, so the lab knows each version's text without asking a node.

**The checks.** An answer is compared with the uncached answer for the version that it states, which the lab inserts with its own code. `checker/templates.rs` then checks that the version was allowed:
it had been published, its node has not had time or cause to get a later one, and a running node never goes back. The checks of starvation and fallbacks exclude the wait for a template only after a fault of that node or an edit.
The fuzzer's prompts still send texts, because its edits may fail, be rolled back or come from restored disks. It checks the changes themselves.

**Effect** on 0.7.0, with the profile. The p99 excess of `default-cache` on seed 101 barely moves, from 5.0 to 5.1 s. That of `power-cut` rises from 6.4 to 57.0 s.
Over three seeds, in the two minutes after the power returns, prompts that select a template have a TTFT p50 / p90 of [9.6 / 55.1 s](../targets-baseline.md).
Real processes had shown 18.6 / 54.9 s, with other arrivals.

**Tests.** `prompts_select_confirmed_templates_and_are_compared_with_the_stated_version` has an edit and a partition, after which one node rightly answers with the replaced text. `checker/tests/templates.rs` injects each violation.
