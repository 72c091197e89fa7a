# S581: The /tls/ routes ignore the checks of Host and Origin

**Open.** An independent test found it, and `tests/reproductions/access/tls_routes_ignore_host.py` shows it. Line numbers are those of the tested commit.

**Kind:** security, minor.

**Promise:** PV16: a request from a foreign origin, or with a `Host` that is not listed, gets a 403. docs/clients.md, "Access", exempts `/tls/` only from the API key.

**Steps:** Start a box with `http.api_key` and `http.allowed_hosts`. Request `/tls/certificate` and `/tls/proof` with `Host: unlisted.example`, and with `Origin: https://foreign.example`.

**Expected:** 403, as `/healthz` and `/` give.

**Got:** 200 for all four. The responses have the box's ID, and its certificate with the names of `http.allowed_hosts`. So a web page that rebinds its name to the box reads a permanent identifier of the household. A page cannot read a certificate from a handshake. Each proof also tests one guess of the API key, which `kvmesh_failed_requests` does not count.

**Runs:** 4 of 4. Control (`/healthz` and `/`): 403.

**Cause:** `create_tls_router` (crates/kvmesh/src/api/tls.rs:14) is merged after the layers of the access policy (crates/kvmesh/src/serve.rs:253).

**Other places:** The same order gives a malformed query of `/tls/proof` a plain-text error instead of the documented JSON.

**Remedy:** Put both routes inside the policy, and add them to `is_public` in crates/kvmesh/src/api/access.rs. If commands must reach a box by an unlisted name, exempt only requests over TLS.
