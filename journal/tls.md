# TLS without a certificate authority

Both guides prescribed plain HTTP on `0.0.0.0` ([S48](bugs/S48-plain-http-on-the-mesh.md)). Commands must authenticate the box with no new manual step, and a box has neither a DNS name nor a clock.

## Which box answers

| Option | Result |
| --- | --- |
| Accept any box that the operator enrolled | The first plan. Useless here: the neighbor that relays the connection is enrolled too. A resident's computer also lacks the operator's key |
| Trust on first use, with a file of pins | The first connection is open to that neighbor, and a replaced card needs a manual step |
| The box's ID in the URL | A manual step |
| A MAC of the certificate under the API key | No state and no round trip, but anyone who connects can then guess the key offline, and the guide allows a passphrase. A slow hash would delay every start of a box |
| **SPAKE2 on the API key, bound to the certificate** | Chosen. One more request per command, no state, and one guess per connection, as with a bearer token |

The enrolled key also signs the certificate, and a change is signed only if that key is the one of the box whose records the command has read. So an outsider who has learned the API key cannot pass for the office box.
An enrolled box that has the key can, which is why each box needs its own.

## The certificate

Browsers accept no Ed25519 certificate, so the enrolled key cannot be the TLS key. A P-256 key is derived from it, and signs deterministically. There is thus no file to lose, to migrate or to copy with an image.
A browser cannot run the proof. `kvmesh dashboard` prints the fingerprint that it has authenticated. A proxy on loopback would avoid the browser's warning, but the command would no longer exit.

## Plain HTTP

Home Assistant's integrations cannot be given a certificate. Binding a second listener to the flat's address fails at boot until DHCP has assigned it, and needs a second port. So one port serves both, by a connection's
first byte, and `http.plain_networks` filters by the peer's address. Its default stays open, so that configured clients keep working, and `doctor` warns.

Commands never fall back to plain HTTP, which a relay could force. They upgrade `http://` URLs, so that scripts written for 0.7.0 stop leaking without a change.
