# P617: A box that restarts with sharing off stays in its neighbors' catalogs

**Open.** An independent test found it, and `tests/reproductions/catalogs/sharing_off_stays_advertised.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, minor, without any fault. It costs misses, never an answer.

**Promise:** "After a restart, a box serves that block intact or does not advertise it" (the brief). A restarted box's last summary counts only "until it has verified its blocks", and neighbors are symmetric (docs/protocol.md).

**Steps:** form a mesh of six, and use a marked text on one box. Set `mesh.sharing=false` there and restart it, as docs/clients.md says.

**Expected:** the neighbors drop its summary, because it serves nothing.

**Got:** 180 s later, all five catalogs still list its blocks, although the neighbors have its new member record. In a mesh of eight, all seven still had it as a neighbor after 160 s.

**Repeated:** 3 of 3 runs. In the control, the box restarts with sharing on and without its blocks, and the entries are gone after 0.5 s.

**Cause:** with sharing off, the box starts no neighbor service (crates/kvmesh/src/serve.rs:462), so it sends neither `Unlink` nor an empty summary. Its neighbors see the new fingerprint, but only update a flag (`refresh_fingerprint`, crates/kvmesh-net/src/neighbors/members.rs). By the code, `list_neighbor_rates` (crates/kvmesh-node/src/environment.rs) still offers it to lookups until a request times out, and it is pinged for six hours.

**Same mistake:** `reset_leaves_one_sided_neighbors`.

**Remedy:** drop a neighbor and its summary when its member record shows that it does not share.
