# P613: After a new batch of boxes, most copies of a named template are in no catalog

**Open.** An independent test found it, and `tests/reproductions/catalogs/growth_withholds_named_templates.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, without any fault. It costs misses, never an answer.

**Promise:** "While the mesh is connected, new blocks appear in neighbors' catalogs within 30 seconds" (the brief). "Templates stay fetchable after ... a new batch of boxes" (CHANGELOG.md, 0.7.0).

**Steps:** form a mesh of three. Name eight templates on one box, and use each once on another. Enrol 37 more boxes, and close their invitation.

**Expected:** the copies that the boxes compute and save enter their neighbors' catalogs.

**Got:** for up to six of the eight templates, 33 or 34 of the 40 boxes have saved a copy that they neither advertise nor serve, for over 90 s (over 240 s in a longer run). Only the six new verifiers can serve it, and at most one box besides. The original holders lose their catalog entries too.

**Repeated:** in 5 of 6 runs with 32 or 40 boxes (2 of 4 templates, and 1, 0, 5, 6 and 5 of 8). The control, in which the mesh grows first, passed.

**Cause:** an advertisement has only its advertiser's signature (crates/kvmesh-node/src/demand/advertiser/mod.rs:52). Once six new members outrank that box, the signature no longer qualifies (crates/kvmesh-node/src/trust/mod.rs:141-143). Only a box that marked the text asks the new verifiers (crates/kvmesh-node/src/trust/certification.rs:515), and no box has marked a named template that only other residents use (crates/kvmesh-node/src/templates/prompts.rs:108-119). A box that copies it asks nobody, because the advertisement has a signature (`copy_template` in crates/kvmesh-node/src/placement/planner.rs). By the code, the next use ends the effect, and so does the old advertiser's handover, which runs every 30 minutes (crates/kvmesh-node/src/background/maintenance.rs) if that box is on.

**Same mistake:** `named_template_never_signed`. By the code, also a marked text whose marking box is off or reset, and a revoked advertiser. With marked instead of named texts, one to five boxes were affected for one or two of 8 to 14 texts, in 3 of 3 runs and for up to 200 s. That is untraced; a box keeps only a template's latest advertisement (crates/kvmesh-node/src/demand/advertisements.rs:165).

**Remedy:** hand over the advertisements whenever the members change, and let a sample of the boxes with a withheld block ask a verifier.
