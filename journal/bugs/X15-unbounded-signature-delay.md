# X15: No check bounded the time to a second signature

**Found by** a model that reviewed `c4614b4`. A holder's own `block_withheld` suspended the catalog deadline without limit.

**Fix.** The fuzzer's check `signature_delay` covers the saved blocks of each honest box's answered prompts, from 30 s after a case's last fault or edit. It sums the time in which such a block was withheld
while its holder, its origins and its first three honest verifiers were all idle and connected. The limit is 30 s and one computation of the template, for which a holder may wait for a signer that fails.
It found [P75](P75-withheld-blocks-stay-unsigned.md).

**Not checked.**

- Blocks that no two honest members may sign, and those of a marked text whose published base was edited since.
- A holder during its disk errors, and its prompts from that time, because a text leaves a box only once it is saved.
- Cases that delay packets by more than 0.1 s. Boxes take that for congestion, and in 3 of 400 seeds, single requests then waited for up to a minute.

**Wrong guesses.** A plain limit of 20 s failed in 62 of 100 seeds, mostly while a verifier was computing. Of 1,000 later seeds, 11 failed for the check's own mistakes: texts that a read-only disk had lost,
a wiped block, and a `block_withheld` that follows the block's removal.

**Test.** Without P75's fix, it fails in seeds 1, 2 and 59 of the first 60.
