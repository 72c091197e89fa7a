# Request semantics

## The problem

0.4.0 answered several requests with status 200 and a different meaning. It dropped `tool_call_id`, returned
no `context`, started a new turn after a final assistant message, let a schema's object grow invented keys,
and ignored `logit_bias` and `logprobs`. Asked "Turn on Lamp 1", SmolLM2-135M copied the example of the tool
instructions, and the client received a call of `function name`.

The references were Ollama's source (76a5ba035, read but not run), llama.cpp's source, and a running
llama-server (3c585b3) with the same model.

## Decisions

| Case | llama-server | Ollama | kvmesh, and why |
| --- | --- | --- | --- |
| Final assistant message | Continues, and repeats it in the response | Returns the new text | The new text, because a streaming client appends what it receives. The grammar and the call parser consume the message first |
| Results out of order | | | Sorted into the order of the calls, with an empty result for a skipped call. Passing IDs to the template would not help ChatML's, which render none |
| `context` | | Token IDs | The conversation's text with a checksum, 3 bytes per integer. Token IDs would let a client send control tokens, keep an outdated template, and change meaning with the model. The cost: a client cannot shorten it, and it holds about 150 KB |
| No `additionalProperties` | Closed | | Closed. Closing each operand of `allOf` would leave no valid object, so an intersection is closed as a whole |
| Call of an unknown tool | A grammar starts at the tag | The parser finds only offered names | Both. With only the parser's check, a voice assistant would read the tag aloud |
| `tools` with a format | The format excludes calls | | Either calls or the JSON, since the client offered the tools |
| `max_tokens: 0` | One token | | No token: it warms the cache |
| Lone surrogate | 500 | | U+FFFD |
| `think` on a model without thinking | | 400 | Accepted, as before, because it changes nothing |

An empty cell was not checked or does not apply.

**Line endings.** Converting CRLF only where it makes a template match would make an answer depend on which
templates a box has received. The first system message is therefore always converted.

**`logprobs`** is refused. It would need a softmax per token, and a path through the engine, the node and the
stop-sequence buffer, and neither Home Assistant nor Open WebUI is known to need it.

**Idle connections.** With 256 idle keep-alive connections, `/healthz` took 30.0 s, and now takes 0.03 s; after
256 connections that have sent nothing yet, 1.0 s (one run each). A shorter idle timeout would only shorten
the delay. Closing all idle connections at once would race with every client's next request, so a new
connection evicts only the least recently used one.

## The cost of the tool grammar

Real processes with SmolLM2-135M Q8_0 and 2 threads on a loaded x86 machine: 21 tools, a cached prompt of 1,847
tokens, and 20 alternating requests to 0.4.0 and to a development build. Medians, with ranges.

| | First token, ms | 0.4.0 in that run | Per token, ms | 0.4.0 in that run |
| --- | --- | --- | --- | --- |
| Compiled for each request | 87 (59 to 106) | 63 (42 to 95) | 21.6 | 21.8 |
| The last grammar is kept | 61 (44 to 116) | 58 (46 to 108) | 18.2 | 17.9 |

The first guess, that compiling is negligible, was wrong. A plain answer's 60 tokens were identical with and
without the grammar. The vocabulary's trie and the grammar raised the peak RSS from 319 to 331 MiB, measured before
the last grammar was kept. Of three prompts that led to a call, 0.4.0 returned two unknown names and one
call with invalid arguments; all three are now valid. A valid call can still be the wrong one: asked to order a
pizza, this model turns on the lamp.
