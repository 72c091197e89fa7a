# S577: Any client reads the building view through /admin/mesh/command

**Open.** An independent test found it, and `tests/reproductions/access/building_view_without_owner_token.py` shows it. Line numbers are those of the tested commit.

**Kind:** security, minor. It needs a request that no shipped client sends.

**Promise:** PV17: the building view needs the owner token or the operator's link, and other callers get a 403 (docs/clients.md, "Access").

**Steps:** Start three boxes, one with `http.api_key`. With only that key, request `/admin/building`. Then post `Request::ViewStatus` without a token to `/admin/mesh/command`, twice.

**Expected:** Both are refused.

**Got:** The first gets a 403. The second gets the whole view of an owner: every flat's label, problems, uptime, model, cached templates and rollouts. It also makes the box poll every member. Usage stays hidden.

**Runs:** 4 of 4. Control (without the API key): 401.

**Cause:** `answer_command` passes every request of any client to the mesh (crates/kvmesh/src/api/records.rs:47), and `ViewStatus` goes to the handler for other zones' gateways (crates/kvmesh-net/src/mesh/administration/commands.rs:84). That answers a missing token with the owner's view (crates/kvmesh/src/status/site.rs:202). `authorize_viewer` guards only the other route.

**Other places,** by reading: `Forward` carries the same request to other zones, which even the owner may not view. `Transfer` needs no signature, and makes the listed boxes voters (commands.rs, `transfer_log`).

**Remedy:** Refuse `ViewStatus` on the HTTP route, also inside `Forward`; the viewer calls the mesh directly. Require the operator's signature for `Transfer`.
