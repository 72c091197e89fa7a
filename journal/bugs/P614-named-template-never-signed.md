# P614: A named template that is first used during an outage is never signed

**Open.** An independent test found it, and `tests/reproductions/catalogs/named_template_never_signed.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise. It costs misses, never an answer.

**Promise:** "While the mesh is connected, new blocks appear in neighbors' catalogs within 30 seconds" (the brief). "A missing signature starts another lookup after 30 s" (docs/guarantees.md, promise 3). "Boxes compute it from its first use" (docs/clients.md, "Named templates").

**Steps:** form a mesh of six, and name three templates on one box. Cut off another box for about 100 s. Meanwhile, send it one prompt with each named template, and one with a marked text. Reconnect it.

**Expected:** all of its saved blocks enter its neighbors' catalogs after the reconnection.

**Got:** the marked text's blocks do after 8 s. After 240 s, no neighbor lists the box for any of the named templates, and most of them have not spread to any other box. The box asks for the signatures again only when a prompt uses the template again.

**Repeated:** 3 of 3 runs with three templates, and 2 of 3 earlier runs with one. The control, without the outage, passed 3 of 3.

**Cause:** `find_template` (crates/kvmesh-node/src/templates/prompts.rs:108-119) stores another resident's named text with `insert_text`, so `is_marked_here` is false. The only retries are `certify_own_templates`, which takes `list_marked_texts()` (crates/kvmesh-node/src/trust/certification.rs:515), and `certify_withheld_published_texts` (line 543). A withheld block of a named template wakes the repair loop, but matches neither.

**Same mistake:** by the code, any other failed first attempt, such as a power cut before the second signature, and any later loss of a signature: a revoked verifier, or a displaced one (`growth_withholds_named_templates`). A copy of another box's marked text has no retry either.

**Remedy:** let the repair pass certify every library text that has a withheld block, with the sampling that published texts already have.
