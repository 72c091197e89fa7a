# S574: With `--url`, the link of `dashboard` is the permanent API key

**Open.** An independent test found it, and `tests/reproductions/requests/dashboard_link_has_api_key.py` shows it. Line numbers are those of the tested commit.

**Kind:** security. Plain use.
**Promise:** PV17 (docs/clients.md, "The box's page and commands"): commands may be run with `--url` and `--api-key`, and `dashboard` "prints a link that needs no key until the box restarts".

**Steps:** a resident without the operator's key runs `kvmesh dashboard --url https://BOX --api-key KEY`, and restarts the box to end the link.
**Expected:** the link's token then gets a 401, as the link of a local command does (the control).
**Got:** the link is `https://BOX/#box&token=KEY`. After the restart, its token still sends prompts with status 200. Nothing says that the link contains the key, so whoever is given it, or reads the browser's history, has every client's access until the key is changed in all of them.
**Repeated:** 3 of 3 runs; the control passed 3 of 3.

**Cause:** crates/kvmesh/src/commands/dashboard.rs:23-27 derives a temporary token only from the owner token, and otherwise prints `client.token`. The warning at line 41 is only for the operator's link.
**Remedy:** let the box issue a client's token that depends on its session, or print the link without a token. Otherwise say in the output and the manual that it contains the API key.
