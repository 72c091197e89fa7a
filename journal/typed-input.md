# Paths, labels, hosts and addresses as users type them

A model found these faults by editing the files by hand. Each input was accepted, and then had no effect or a wrong one. `tests/server/user_input.rs` has their tests.

| Fault | Fix | Rejected |
| --- | --- | --- |
| `~/kvmesh` created a directory named `~` | `~` is expanded in the file and in every path argument. A literal path that exists stays, because it may hold a box's identity | Expanding it in `/etc/kvmesh/kvmesh.toml`: `sudo kvmesh join` and the service would use different directories, so it is refused there |
| `revoke` missed a label with a no-break space, a zero-width space or a decomposed accent | New labels are normalized, and so are both sides of each comparison | Rewriting stored labels, which are signed. NFKC, which would merge `4²` with `42` |
| `Box.local:11435` and `https://Chat.example/` never matched | An entry is converted to what clients send. Only one without such a form is refused | Refusing them all, as `config set` did: a box with a harmless entry would not start after the upgrade |
| An IPv4 socket cannot send to an IPv6 join address | `0.0.0.0` becomes `[::]` if all join addresses are IPv6. `doctor` names any remaining mismatch | `[::]` whenever one address is IPv6: a box that works today could then be listed under an address that its IPv4 neighbors cannot reach |
