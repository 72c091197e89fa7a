# P268: A queued prompt misses its 0.5 s on slow flash

**Open.** `kvmesh-lab fuzz --routing hwmp --seeds 90519..90520` delays a prompt by 0.53 s, with [P263](P263-second-read-waits-for-the-disk-again.md) and [P265](P265-renamed-blocks-are-read-twice.md) fixed.

The prompt waited behind two others, and then spent 0.66 s in flash reads, of which its own explain 0.3 s.
Probably the earlier prompts' saves were in flight: a prompt that arrives behind another defers the disk only when it begins to read. That was not confirmed, and no fix was tried.

**Test.** `test_known_issue[P268]`.
