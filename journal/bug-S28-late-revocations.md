# S28: Revocations are late for boxes that join over slow or lossy paths

**Open, not tried.** The fuzzer showed up to 143 s with [earlier builds](lossy-joins.md). By a model's reading, a member can also delay one by prolonging a download. No test reproduces either on this code yet.
