# X10: The audit of large meshes waited 15 s, and had no slow box

**Found** by a model, by reading the audit of 0.6.0.

**Cause.** `bulk-publication` slept for 15 s before it tested "at once". Meshes above 100 nodes ran none under `strace`, which slows a node down.

**Fix.** Both exemptions are removed.

**Test.** One run of `bench/audit_features.py bulk-publication` with 204 nodes had no violation, and detected its injected ones. The slowest change took 20.3 s.
