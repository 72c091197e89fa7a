# P724: A signer's revocation makes a prepared client profile unusable, and an idle box does not prepare it again

**Open.** An independent test found it, and `tests/reproductions/requests/profile_lost_after_revocation.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise. An ordinary operation, such as replacing the office box. It costs one full prefill per affected household, never an answer.
**Promise:** CL24 (docs/operator-guide.md, "Client profiles": boxes prepare a profile in about ten idle minutes, which `client list` shows).

**Steps:** seven boxes, with a prefill of 100 tokens/s. One is off while `house` and a profile are published. It starts, and its first command fetches the template. Wait until its profile is prepared, and revoke the office box. After 60 idle seconds, repeat the command.

**Expected:** it computes only its last tokens, as without the revocation (the control), because computing the profile again takes 12 s.
**Got:** `client list` reports 1,144 of 1,144 tokens as prepared, and the command computes 557 tokens: all of the profile's.
**Repeated:** 3 of 3 runs; the control passed 2 of 2. If the box fetches the template for a prompt without the profile, the profile survives the revocation (one run).

**Cause:** the command saved the profile's private blocks with the fetched template's signers as their provenance. The idle recomputation clears the provenance of the template's own blocks only (crates/kvmesh-node/src/background/runner.rs:106). The preparer takes any stored key for prepared (crates/kvmesh-node/src/client_profiles/mod.rs:149 and :249), and only a read notices the revoked signer (crates/kvmesh-node/src/cache/mod.rs:234).
P625's remedy does not help, because the blocks stay in the store.
**Same mistake (read, not run):** a household's recurring prefixes. `rebuild_prefixes_with` is called only for the blocks of 0.4.0 (crates/kvmesh-node/src/recovery/legacy_blocks.rs:73).
**Remedy:** at a change of the signers, remove the planned blocks that are no longer trusted, and wake the preparer.
