# Pasted templates

**Problem.** A resident who pasted a neighbor's template without marking it waited 18 s, on a box that held all of its
blocks. Unmarked text has salted keys, so the lookup never found them. Using them must not let a member mark a guess
and watch for a match.

## What a match could change

| Channel | Treatment |
| --- | --- |
| A fetch, a lookup or a use report | None is made: the shared keys of private text exist only inside the prefill |
| Use counts, and with them the order of eviction | The prompt counts only its own, salted keys |
| The blocks that its private state evicts | It still saves private copies, as if it had computed them |
| The removal of a block whose signer is no longer trusted | Such a read is a miss, and removes nothing |
| Uploads, whose reads wait while a prompt reads its blocks | That wait ends before the first pasted block. The audit found this channel in the first version. Ending the wait of writes too made 13 of 10,000 fuzz seeds late on slow flash |
| Time: the report of the house text's use, the next delta, a certification, the end of a waiting job | They wait until the engine has been idle for as long as the import saved (`padding.rs`) |

Time was the reason why 0.5.0 did not do this: a test required that a matching prompt take as long as any other. The
resident now gets the gain, and other boxes see the old timeline. The test compares two runs, with and without a match, in
packets, their times, the end of a job and the shared blocks. Without the padding it fails: the job ends after 3.1 s instead of 23.2 s.

## Options

- **No private copies.** That saves flash, but the evictions that they cause would then be missing only after a match.
- **Computing the text again while idle**, instead of waiting. The time would be exact, but it wastes the CPU, and the
  saver would still have to wait.
- **Counting held blocks when prompts are ordered.** A pasted prompt could then interrupt an answer. Not built: the padding
  does not model another order of prompts.

## Limits

- The padding uses the measured prefill rate, which ignores that later positions are slower. The error is a share of the
  saved time, inside a wait that also has the unknown lengths of the question and the answer.
- A card serves one read at a time, so a pasted block's read can delay the start of an upload by about 40 ms.
- Writes still wait for pasted blocks, so a member that names a template at that moment could see a later confirmation.
- The reads that find a corrupt block still withdraw it.
- The operator sees a box's waits while it shares, and so a shorter one. The operator can already publish a guess.
