# W60: Colluders' state outlasted the recomputation

**Found by** a model, which checked [W25](W25-colluding-signers.md)'s proof. That covers only answers before a box has computed the template, but the simulator showed wrong ones after it.

**Cause.** An audit compared only the fetched headers, which a restart discards, and the cached blocks. If those were unreadable or evicted, nobody was caught.
The box later used the blocks that were readable again, or the private blocks that rested on the evicted ones. A prompt that computed the whole template started no audit at all.

**Fix.** Before a box signs a template, it compares its digests with every stored certificate of those blocks, blocks the signers that differ, and asks them for evidence.
Each prompt queues the audit of a template for which the box has only other boxes' signatures.

**Failed attempts.** The comparison alone did not help, because the box never signed. It then blocked signers without publishing evidence, which an existing test caught.

**Test.** `recomputation_exposes_colluders_whose_blocks_it_cannot_read`. Both of its cases failed before.

**Limit.** A box stores a fetched certificate only if it covers exactly the prompt's template. [W61](W61-prefix-of-another-template.md) covers the blocks of a common prefix that came with another one.
