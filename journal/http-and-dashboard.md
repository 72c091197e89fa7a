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

## Home Assistant's first question

In the one run against Home Assistant, the first question with device control took 25.6 s through the Ollama integration and
20.7 s through the llama.cpp one, which reused part of the first's state. The second took 0.7 and 0.3 s. That was a debug
build with SmolLM2-135M, on one thread of an overloaded 32 vCPU AMD EPYC VM.
