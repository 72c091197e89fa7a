# X20: `signature_delay` counted the blocks of a replaced text

**Found by** the fuzzer, in seed 20009. A model traced it.

**Cause.** The prompt's marked text had exactly two blocks, with which a longer published text began. Its box therefore treated both as published, and recorded no marked text.
The published text was replaced 17 s later. The check laid the prompt out under the final texts, and expected signatures for a template that the box never had.

**Fix.** The check already omitted a marked text that extends a replaced one. It now also omits one of whole blocks that a replaced text extends.

**Test.** The saved case `replaced-published-text-contained-a-marked-one`, which failed before.
