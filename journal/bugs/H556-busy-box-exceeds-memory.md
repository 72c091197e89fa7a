# H556: A busy default box exceeded the memory of a 512 MB machine

**Found by** an independent test, `install/default_box_is_killed`: under a limit of 427 MB, the kernel killed the box after 69 to 100 s.

**Causes.**

- The heap kept the pages of freed coded slices, while the next context's slices were mapped anew.
- The limit of one heap was set after other threads had allocated.
- The logits of the longest draft so far, 10 MB, stayed allocated beside a full context.

**Fix.** The heap is trimmed before a sequence is extended by a prefill, an import or a copy, and configured before the first thread starts. The logits have the size of the last batch.
On a small box, a draft's logits may use only half of the unused context's memory. [The budget's entry](../memory-budget.md) has the measurements.

**Cost.** With 512 MB and the default model, a draft has 3 tokens, and one more for every 53 unused tokens of the context, up to the usual 24.

**Test.** That case. It needs minutes and a memory cgroup, so no quicker test replaces it.
