# W76: Tools were shortened without a word

**Found by** a model, which read the manual's caveats. Near a full context, each tool becomes one line without its parameters' descriptions, and the client could not tell. A control character that the vocabulary lacks was replaced as silently.

**Fix.** The tokenizer returns both as `PromptChange`, and the response's `kvmesh` object lists them. OpenAI's stream has that object only in the optional usage chunk, so the chunk with the `finish_reason` gets it too if there is a change.
A chat template that renders tools itself never shortened them, so it reports nothing, and no longer renders the chat twice.

**Rejected.** A 400 would fail the requests that fit only with the short form. A header is too early, because a stream can begin before the prompt is tokenized.

**Tests.** `shortened_tools_are_reported` and `tests/test_prompt_changes.py`.
