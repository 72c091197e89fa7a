# H410: A box without an intact model could not start, and so could not download one

**Found by** reading the code. It took a deleted `model.path` and a damaged rolled-out model.

**Cause.** Downloads belong to the node, which needs a model.

**Fix.** An enrolled box that has tried a rolled-out model starts its node with a placeholder and the local-only policy. It keeps its fingerprint and its blocks, gives 503 to `/healthz` and to every request that could need a model, and returns like any fallback.

**Cost.** Such a box no longer exits, so a service manager does not show the fault. `kvmesh status` does.

**Tests.** `box_without_any_model_refuses_prompts_and_repairs_a_paused_one`.
