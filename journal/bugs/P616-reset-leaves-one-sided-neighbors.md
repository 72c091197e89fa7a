# P616: After `kvmesh reset`, former neighbors miss the box's new blocks

**Open.** An independent test found it, and `tests/reproductions/catalogs/reset_leaves_one_sided_neighbors.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, minor, without any fault. It costs misses, never an answer.

**Promise:** "While the mesh is connected, new blocks appear in neighbors' catalogs within 30 seconds" (the brief). A box has its neighbors "symmetrically" (docs/protocol.md, "Neighbors").

**Steps:** form a mesh of 40 with `mesh.neighbor_count=8`. Stop one box, run `kvmesh reset`, and start it. After 90 s, send it a prompt with a new marked text.

**Expected:** every box whose `/status` lists it as a reachable neighbor has the new blocks within 30 s of their signatures.

**Got:** four boxes list it as a reachable neighbor, and keep its summary from before the reset, but it does not list them. Three or all of them lack the new blocks after 30 s. In a mesh of 30, three such relations lasted through all 90 s of observation.

**Repeated:** 4 of 4 runs with 6 or 8 neighbors. A run with 45 boxes and the default 24 neighbors passed. On loopback all distances are alike, so a second search selects other neighbors more often than in a building. The control, a restart without the reset, passed.

**Cause:** `reset` erases `state/neighbors`. The new search relinks only the former neighbors that it happens to meet (`exchange_lists`, crates/kvmesh-net/src/neighbors/search.rs). The others learn of it only when they next send it something (`confirm_neighbor`, crates/kvmesh-net/src/neighbors/links.rs:219-239), and neighbors exchange nothing while their own summaries are unchanged.

**Same mistake:** by the code, an old card or a crash within the 2 s before a new link is saved (crates/kvmesh-net/src/neighbors/announcer.rs:16). Also `sharing_off_stays_advertised`.

**Remedy:** keep `state/neighbors` in a reset, or publish a new member record after a start without it, on which neighbors repeat their exchange.
