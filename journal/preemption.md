# Preempting a long prompt

Figures are raw TTFT in seconds from the simulator, unless stated otherwise. "Profile" is a provisional engine profile of
the coded state: 39.9 tokens/s, 0.94 ms per imported and 0.275 ms per exported or suspended token. The profile that was
measured later imports more slowly (1.16 ms) and exports far faster; it was not run. With one to three seeds, these are
no headline figures.

**Problem.** Prompts ran in order of arrival. With the real model, a voice command waited up to 138 s behind an answer.

## What a suspended prompt keeps

| Option | Verdict |
| --- | --- |
| Nothing: prefill the answer so far | Wrong. A prefill does not reproduce the state of generated tokens |
| A second sequence in llama.cpp's cache | Not tried. The cells' order would depend on the other sequence, and with it the order of attention's sums |
| A raw copy of the cells that are not on flash, with the sampler and the grammar | Built first, and kept for answers. For prefills, 9 of 300 fuzz seeds were up to 7 s slower than computing locally, mostly by the time of one block |
| The same, but a prefill omits only what exceeds half of the free snapshot memory | Chosen: none of those 300 seeds failed |

A later fuzz run found a resumed prompt 0.6 s late on slow flash. A resume imported cached blocks beyond the start of its
snapshot, and then discarded them; it now stops there.

Snapshots hold at most 90 MiB together, one default context. A snapshot names the signers of the whole sequence, because
its state derives from the omitted prefix. With the real model at full speed, a prefill that nearly fills the context was
interrupted three times in its last 40 %: each command began after 0.13 to 0.19 s, and peak RSS rose from 359 to 457 MB.

## Who interrupts whom

The rules are in `priority.rs`. Rejected by reasoning:

- Any prompt interrupts an answer. That lowers TTFT, but stalls an answer that someone is reading for a whole prefill.
- An old prompt becomes uninterruptible. Three queued background tasks age enough to block a voice command.
  A quantum of 1 % of the wait prevents starvation too.
- A suspended answer waits until the other one ends. A spoken answer would then pause for a whole chat answer.

My first version let every answer produce 8 tokens before an interruption. That added up to 0.7 s, which the fuzzer's
`prompt_delay` check reported. The checker itself had assumed the order of arrival, and now reads `PromptSuspended` events.

## Result

p50 / p99 on `household-building`. "After" includes the [idle preparation](idle-preparation.md).

| Engine, seeds | Version | `voice` | `chat` | `task` |
| --- | --- | --- | --- | --- |
| Stand-in, 1 to 3 | Before | 19.3 / 90.2 | 7.0 / 128 | 38 / 126 |
| | After, first version | 0.59 / 1.97 | 0.69 / 3.73 | 35 / 149 |
| Stand-in, 11 | After, with the copy planner | 0.60 / 1.88 | 0.72 / 1.93 | 33 / 141 |
| Profile, 1 and 2 | Before | 21.1 / 111 | 22.0 / 163 | 53 / 162 |
| Profile, 1 | After, first version | 0.68 / 5.25 | 6.1 / 64.5 | 51 / 186 |
| Profile, 12 | After, with the copy planner | 1.85 / 4.77 | 4.7 / 26.4 | 44 / 200 |
| Profile, 11 | After, with the copy planner | 1.91 / 5.38 | 5.0 / 65.2 | 45 / 173 |
| | That, with `preempts=false` | 1.76 / 51.9 | 12.1 / 81.8 | 43 / 122 |
| | That, with `rebuilds_prefixes=false` instead | 15.9 / 180 | 4.9 / 90.2 | 52 / 177 |

Without the rebuild, `voice`'s p99 is worse than before: a long prefill now yields to other prompts. The switches
`prepares_next_turn` and `preloads_prefix` were not measured by themselves.

Tasks pay for the others' gain. With the profile, a next turn that arrives during the tasks must still prefill the last
answer. Doing that ahead of the tasks would delay real prompts for a guess, and was not built then;
[it is now](decoded-blocks.md).

p99 excess TTFT on `peak-building`, with the stand-in: 11.70 before and 11.51 after the first version (seeds 1 to 3).
With the copy planner, it is 10.08 with `preempts=false` and 9.45 by default (seeds 11 to 13).

## Delay failures in 26 of 10,000 fuzz seeds

Sixteen were errors of the checker. Prompt A arrives, B arrives just after it and is selected first, and C preempts B. The
checker ignored the `lookup_id` of `PromptSuspended`, assumed that B had preempted A, and charged B's run to A. It now
counts only A's own suspensions.

The other ten are real delays of 3 to 30 s, and still fail. My first guess, an omitted prefix that flash had lost, was
wrong: every snapshot started at token 0. Temporary logging in `prefill_prompt` showed that in all ten, `is_trusted` rejects
the snapshot's provenance at resumption, so the prefill starts again without it.

| Seeds | Why a signer is no longer trusted |
| --- | --- |
| 413, 4643, 6406, 7283, 7717 | A revocation is injected during the prompt, or 4 s before it |
| 4768, 6542, 6783, 8210, 9093 | These have a dishonest node and no revocation, so presumably `report_wrong_state` blocked the signer; not traced. Except in 9093, the delayed node is the dishonest one |

The node is unchanged. Tokens computed after an import depend on it, so resuming could give a wrong answer. Keeping the
tokens before the first untrusted import would be safe, and was not built. The checker has no exemption for this case; one
would need a trace event for the discarded snapshot, matched against an injected fault.

## An interruption is never refused

**Problem.** With the default model and 512 MB, snapshots hold 413 tokens and the memory tier about 1,200, of a context of 4,096. Each earlier fix had covered one kind of work,
and independent tests found the others: [P620](bugs/P620-full-snapshot-blocks-preemption.md), [P92](bugs/P92-replay-delays-short-prompts.md) and [P622](bugs/P622-regeneration-uninterruptible.md).

**Invariant.** An interruption needs no free memory, and discards no completed batch. `suspension.rs` treats a prefill, an answer, a restarted answer and an unfinished restoration alike:

1. The snapshot has the last block, or as little as one slice.
2. The earlier blocks stay decoded in the memory of the unused context, where kvmesh's backend shares them without a copy. They are dropped as the running prompt needs that memory, cached ones first.
   So all state together stays within the context and the snapshots' memory, as [the budget](memory-budget.md) has it. Long drafts, whose logits used half of the unused context, get only what is left.
3. Those blocks are also in the memory tier or, if the sequence is too long for that, were offered to flash while it was computed.
   On llama.cpp's backend, a generated token is inverted in the keys, so that only the same answer finds state that no prefill reproduces. That replaced the replay's own bookkeeping.

A resumed prefill begins with one slice, and doubles its steps. A run is protected only after runs without progress, and then until it has progressed and has worked for as long as it restored.
The quantum of 1 % of the wait applies only to a prompt that has overtaken a short one. A long prefill yields unless it ends sooner than the short prompt's own prefill would.

| Tried | Result |
| --- | --- |
| A quantum of at most 0.25 s | Under five clients that never pause, a prompt of 400 tokens took 3,569 s instead of under 600 |
| The quantum only against prompts that were waiting when the run began | The same, because a client's next prompt arrives just after that |
| Ending the protection at the first progress | A prefill that imports for 3 s after each of the commands, 1 s apart, did not finish within 60 of them |
| Counting any longer restoration than the last as progress | The same test. Only computed tokens count now |
| Letting a suspended prompt interrupt at once | Under random load, two prompts interrupted each other without end, each looking shorter while it waited. A run now lasts 0.1 s first |
| Leaving a suspended sequence's cells in llama.cpp's cache | Not built. Attention covers all cells up to the last used one, so the short prompt would pay for the long one's length |
| Continuing an interrupted batch at its layer | Not built. It needs the batch's activations and the codec's state, several MB for each of six prompts |

**What remains.**

- An interruption discards up to one batch of the long prompt: 2.3 s with the default model on the reference box.
- A short prompt waits for another one that has at most twice its tokens left, and for a long one that has fewer. That exceeds 0.5 s from about 20 tokens on.
- If commands follow each other faster than the long prompt computes one slice, some wait for that slice: 0.3 s, and more near the context's end.
- If both prompts exceed the context, the long one imports the difference at each resumption, and commands that follow each other faster wait for that. Otherwise it would never end.
- A draft of up to 32 tokens is verified without an interruption.

### What the stand-in charges

With `prefill_batch_tokens` in its profile, it discards the running batch at an interruption, and a short batch takes what a generated token takes beyond a prefilled one: 43 ms for SmolLM2, and 61 ms for the default model.
Steps of 32 tokens are then 11 and 8 % slower than full batches. P621's test measured 22 to 29 % with AVX2 and four threads, so that is a lower bound. The ideal cache and the limits are not charged for their last batch.
The stand-in's context of 8,192 tokens leaves suspended prompts more room than a box with 512 MB has.
