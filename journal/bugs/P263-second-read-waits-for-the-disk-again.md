# P263: A prompt waited for background disk operations once per run of reads

**Symptom.** `kvmesh-lab fuzz --routing hwmp --seeds 61575..61576` delayed a prompt by 0.52 s, of the allowed 0.5 s, on flash with 157 ms per operation.
With free routing, 9 of 24 shifts of that prompt by multiples of 40 ms failed, by up to 0.56 s.

**Cause.** The prompt read its template, computed two tokens, and read its conversation's next block. The disk deferral ended with the first reads, so an operator's edit resumed its writes, and the prompt waited for operations in flight twice.

| Option | Verdict |
| --- | --- |
| Keep the deferral until the last cached block | Rejected. A gap of one block takes 6 s, which would delay each write of the log by 3 s |
| Defer background operations from 0.5 s before the end of a step that a cached block follows | Chosen. Those nine shifts pass, with at most 0.4 s |

Uploads continue during that time, and a pasted block causes no deferral, so other boxes learn nothing about a guess.

**Test.** The case `prompt-reads-again-after-a-short-computation`.
