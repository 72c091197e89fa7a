# H22: A chat got a 400 with 54 tools, and an answer with 80

**Found by** a model, with the case `clients/fewer_tools_exceed_context`.

**Cause.** Tools became one-line signatures only if they and the system messages filled seven eighths of the context. Slightly fewer tools kept their JSON, and a longer conversation then did not fit.

**Fix.** Tools also become signatures if the whole prompt would fill those seven eighths. The first version reserved only one token, and an independent model showed that a call then did not fit.

**Test.** `inlined_tools_become_signatures_if_the_conversation_needs_their_room`.

**Cost.** The turn at which that happens computes the conversation again.

## A related report that is not a bug

The same model found that marking a text changes the answers to requests with tools. The tools follow the shared text and precede the private text, so marking gives another prompt.
Its cached, fetched and computed answers are identical, as promised. The only position that marking cannot move is the end of the system message. Home Assistant changes that message
with every command, and each would then compute all tools again. The manual states the effect.
