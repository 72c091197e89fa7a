# X12: Six changes of fault tests were not recorded

**Found by** a model, in the history. `e564a09`, `d646bf4`, `78891b9`, `78c69e6`, `de3477a` and `eea924c` changed a metric, a timing or a workload, and `ae928f6` removed failing seeds from the manual.

**Fix.** A model that wrote none of them [reviewed each](../audit.md#changes-of-tests-for-070). That table names the stricter test that replaced each unjustified change.
