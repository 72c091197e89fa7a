# P618: A long marked text is never signed if its first three verifiers have a shorter context

**Open.** An independent test found it, and `tests/reproductions/catalogs/small_context_verifiers_never_sign.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, without any fault. It costs misses, never an answer.

**Promise:** "While the mesh is connected, new blocks appear in neighbors' catalogs within 30 seconds" (the brief). "A marked text is signed during its first use" (CHANGELOG.md, 0.8.0). "A text is shared if any of its six verifiers runs" (CHANGELOG.md, 0.7.0). The only stated limit is 60,000 bytes (docs/configuration.md).

**Steps:** form a mesh with a real model. Two boxes have a context of 8,192 tokens, and five one of 4,096, the default with 512 MB. All have the same fingerprint. On one of the two, send five prompts with marked texts of about 4,200 tokens (22 KB).

**Expected:** the other large box signs each text for which it is one of the six verifiers, and the blocks enter the catalogs.

**Got:** 240 s after the last answer, the blocks of four of the five texts are in no catalog. By the code, every retry asks the same three boxes, so this never ends.

**Repeated:** 2 of 2 runs (4 and 3 of 5 texts); and 7 of 8 with contexts of 1,024 and 256. The control, in which all boxes have 8,192, had all five in the catalogs within 2 s.

**Cause:** verifiers are ranked by fingerprint alone (crates/kvmesh-node/src/trust/ranking.rs:36), which omits the context. A verifier cannot resolve a text that exceeds its context (`encode_template`, crates/kvmesh-node/src/templates/mod.rs:239-245), and replies without a signature. `collect_attestations` counts that reply, and stops after three (crates/kvmesh-node/src/trust/certification.rs:258 and 274), so ranks four to six are never asked.

**Same mistake:** by the code, every other permanent refusal counts too: a spent budget or share, or a withdrawn text (crates/kvmesh-node/src/trust/verifier.rs, `start_verification`). Named templates have the same path. If all six verifiers are small, or both rendezvous boxes, asking more ranks does not help.

**Remedy:** do not count a refusal that cost the verifier no computation. Rank a long text's verifiers among the members whose context fits it, or state this limit.
