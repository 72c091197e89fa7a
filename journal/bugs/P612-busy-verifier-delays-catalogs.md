# P612: One busy box delays another's new blocks by a minute

**Open.** An independent test found it, and `tests/reproductions/catalogs/busy_verifier_delays_catalogs.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, without any fault. It costs misses, never an answer. docs/guarantees.md counts the 30 s only from the second signature, and known issue P269 names only "many faults".

**Promise:** "While the mesh is connected, new blocks appear in neighbors' catalogs within 30 seconds" (the brief). "A marked text is signed during its first use" (CHANGELOG.md, 0.8.0).

**Steps:** form a mesh of ten at the calibrated speed of 256 tokens in 6 s. One box answers a private prompt of 1,200 tokens with 300 tokens. Meanwhile, another gets a prompt with a new marked text of 1,200 tokens, whose first verifier is the busy box. The other eight are idle.

**Expected:** the blocks are in the catalogs within 30 s of being saved.

**Got:** 61 s, and 75 s with a slower answer. Five idle boxes qualify as verifiers, and none is asked for 38 s after the save. With `--off`, in which the first two verifiers are switched off instead, it takes 43 s.

**Repeated:** 2 of 2 runs, and 2 of 2 with `--off`. In the control, the busy box is no verifier, and it takes under 3 s (2 of 2).

**Cause:** a verifier replies `is_pending` even if prompts occupy its engine, so the lookup asks no second box (crates/kvmesh-node/src/prompt/fetch.rs:355-385). After the first token, the holder polls that verifier for the text's whole compute time plus 10 s (crates/kvmesh-node/src/trust/certification.rs:236 and 266). Only then does the next verifier begin its 28 s.

**Same mistake:** a silent verifier takes 6 s and one of three contacts, and the third starts only after the first token.

**Remedy:** let a busy verifier say so, or ask the second rendezvous box too if the first has not started. Otherwise list this case under the deadlines that can be missed.
