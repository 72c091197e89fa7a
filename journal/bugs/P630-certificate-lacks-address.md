# P630: With the guides' settings, the certificate is invalid for the box's address

**Open.** An independent test found it, and `tests/reproductions/reports/certificate_lacks_address.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise (minor).

**Promise:** "Give other clients the output of `kvmesh certificate`" (docs/clients.md). Both guides set `http.listen_address=0.0.0.0:11435` and use the box's IP address in URLs.
The certificate is documented as valid for `http.allowed_hosts`, but that key is described as "the box's DNS names".

**Steps:** Apply step 3 of the operator's guide to a box at 192.0.2.1. Trust the output of `kvmesh certificate` in a client, and request `https://192.0.2.1:PORT/healthz`.

**Expected:** HTTP 200, or a warning from `kvmesh certificate` that names `http.allowed_hosts`.

**Got:** "IP address mismatch" in curl, wget, Node.js, Java, Python's urllib, aiohttp and the `ollama` package. The certificate names only `localhost`, 127.0.0.1 and ::1, and the command prints no warning.
With the address in `http.allowed_hosts`, all seven work.

**Repeated:** 4 of 4, and 1 of 1 with `[::]` and an IPv6 address.

**Cause:** crates/kvmesh/src/tls/certificate.rs:111 adds no address for a wildcard listener, and crates/kvmesh/src/commands/certificate.rs:9 does not print the names.

**Also seen:** The listener refuses TLS 1.2 (`curl --tls-max 1.2`), which no page states.

**Remedy:** Print the certificate's names to standard error, warn if a wildcard listener has no other address, and put `http.allowed_hosts=ADDRESS` into both guides. Adding the interfaces' addresses would change the certificate with each DHCP lease.
