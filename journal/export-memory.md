# Bounding the state that waits for flash

**Problem.** A box exported all new blocks of a prompt at once, and held them until they were saved. With a real
model, a prompt that fills 4,096 tokens thus had its 92 MB of state twice. The target is 400 MB of RSS. The memory
tier was limited in tokens, which is 12 MB of stand-in state but 71 MB of real state, and a digest list exported a
whole template only for its hashes.

## Options

| Option | Verdict |
| --- | --- |
| Wait for the saver after each block | Not built. The export follows the first token, so a 10 MB/s card would stall the answer for 9 s, and a hung card forever |
| Save each block during the prefill | Not built. It puts exports before the first token, and admission would see a template one block at a time |
| Export up to a byte limit, and leave the rest in the engine | Chosen |

The deferred blocks follow whenever the saver is idle: between generated tokens, and after the job. A waiting
prompt ends this after 0.2 s. The front is saved first, so the next use continues where this one stopped.

## Result

Peak RSS in MB of one real process, SmolLM2-135M, after each of three different 4,019-token prompts:

| Version | Start | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| 0.1.0 | 306 | 398 | 398 | 398 |
| With the limits | 303 | 338 | 348 | 348 |

Both saved every block. The limits count exported bytes, so the simulator's compact state never reaches them: two
smoke workloads gave byte-identical `prompts.jsonl` before and after.

## Wrong guesses

- The first test asserted the target of 400 MB, and 0.1.0 passed it, because this prompt gives 398 MB where an
  earlier one gave 414. The test's limit is now 375 MB.
- An enrolled box with a stand-in of no delay saved no private block, and we blamed the queue of four offers.
  Pauses changed nothing. The cause is the valuation: state that takes no time to compute is worth no flash.
