# The HTTP layer and the building view

## One request path

Two APIs with six ways to answer invite six copies of stop sequences, UTF-8 assembly and tool parsing.
Each API therefore only builds a `Generation` and renders `AnswerEvent`s. The node sees neither API.

- **Stop sequences** are matched on text, outside the node, which cancels when its receiver is dropped.
  The match that ends first wins. With the match that starts first, `["abcd", "bc"]` would give
  different answers for different token boundaries. The tests try every token length.
- **Tool calls** are buffered and sent whole. Streaming their arguments would send a call before it is
  known to be valid JSON, and neither API can take one back. Plain text is not delayed.
- **The default temperature is 0**, because Home Assistant's Ollama integration sends none, and the
  promise of identical answers concerns deterministic decoding. The cost is more repetition from small models.
- **An oversized body is read and discarded** up to 64 MiB, so that a client that is still sending gets
  the 413 instead of a connection reset.

Neither the stand-in nor SmolLM2-135M can be made to emit a given tool call, so the client tests use a
third model that echoes its prompt byte by byte. That also splits every character and every tag.

Wrong guess: that Home Assistant's tool is named `HassTurnOn`. Version 2027.1 offers `intent__HassTurnOn`.
The parser passes on tagged calls with unknown names, so Home Assistant returned "Tool not found" to
the model instead of speaking the markup.

## Polling instead of reports

| Option | Cost with 600 boxes, calculated |
| --- | --- |
| Each box reports every 2 minutes | 5 packets/s without acknowledgements: the whole idle budget, all day |
| Reports as replicated records | Every report reaches all 600 boxes |
| Polling while the view is open (chosen) | Nothing while closed; about 40 s for the first round |

The price is that nobody knows when an unreachable box was last alive, unless a poll saw it.

The first design showed everything to the owner of any box. But a rising prompt count tells a neighbor
when a flat is occupied, and any member can send a status request, whatever the HTTP layer allows. So
the polled box checks an operator signature over the requester's ID. That signature reaches every box,
so the browser's token has a second one. [Operator tools](operator-tools.md) describes how they expire.

## The wait that the client saw

0.4.0 timed a prompt inside the node, from its submission to the end of its prefill. That omitted the upload, a
wait of 10 s for the first sync, and every prompt whose client gave up, so the slowest flats looked fastest.
A middleware now starts a timer before the body is read, and dropping the timer records an abandoned wait.
An extractor alone would not do: it cannot tell a refused request from a disconnect, since both drop it.

- **Without streaming** the wait includes the generation, as does that of a buffered tool call. Counting the engine's
  first token would flatter a voice command. The price is that a client's unstreamed background tasks raise
  its flat's p99; the cause `generation` shows that.
- **The cause** is measured, as the longest of seven phases. Deriving it from the token counts fails for an abandoned
  prompt, which has none, and cannot separate the queue from a slow card. There is no cause "slow fetch",
  because a box computes while it fetches.
- **Progress** travels in the keep-alive lines of the Ollama stream, on request. Polling `/status` would need
  request IDs, and would not reveal that the answer's own connection hangs.
- The figures are in a new object, `kvmesh_wait`, so that `kvmesh` stays equal for equal cache states.

| The building's percentiles from | Verdict |
| --- | --- |
| Each box's p50 and p99 | Wrong: percentiles cannot be merged |
| A histogram since each box's start | Rounded to its buckets, and months of uptime hide this week |
| The latest 100 waits, sorted, in centiseconds (chosen) | Exact, at most 300 bytes. A very busy flat weighs no more than 100 prompts |

A wait that is still running is in no figure yet.

## Adoption of more than 128 templates

A report listed 128 texts at 7 bytes each, and the view counted every omitted one as "received by 0".

| Option | Datagrams per box for 1,000 texts, calculated |
| --- | --- |
| Staged texts first, the rest unknown | 1, with 872 texts unknown |
| Pages of 64 tags | 16, always |
| A digest of the list and one bit per text | 1, but nothing is known about a box that lacks one edit: the interesting case |
| Bits if the digests match, otherwise pages (chosen) | 1, and 16 while a box lags |

Further pages go through the poller's pacing, so a publication cannot multiply its packet rate.
0.4.0 answers the new request as one without a grant, so the poller repeats it in the old format a second later.
That doubles the operator's polls of such boxes, and needs no memory of a box's version.

## Home Assistant's first question

In the one run against Home Assistant, the first question with device control took 25.6 s through the Ollama integration and
20.7 s through the llama.cpp one, which reused part of the first's state. The second took 0.7 and 0.3 s. That was a debug
build with SmolLM2-135M, on one thread of an overloaded 32 vCPU AMD EPYC VM.
