# W890: An edit during a prompt's tokenization moved its tools

**Found by** an independent test of the fix of [S575](S575-tokenizing-counts-as-pause.md), before a release. In `rollouts/replaced_template_moves_tools`, 94 of 1,415 greedy answers differed from the usual answer of the version that they reported, during 47 edits.

**Cause.** The request got its template on the async thread, and was laid out later on another. After an edit in between, the published index no longer had the inserted text, so the tools went before it instead of after it.

**Fix.** The layout gets the inserted text, and counts it as published when it selects the tools' offset.
`update_published_texts` also read the log before it took its lock, so one thread could undo another's newer list. It now locks first; no test has shown that race.

**Not changed.** Such a prompt computes the replaced text as a private one. The offset still reads the client profiles when the prompt is tokenized, which matters if the system message has only a profile's paragraphs and that profile is replaced meanwhile.

**Tests.** That case, and `template_that_is_replaced_while_its_prompt_is_tokenized_still_precedes_the_tools`.
