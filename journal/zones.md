# Zones and gateways

## The problem

One radio mesh slowed down from 1,000 boxes, and refused the 4,097th. The target is an estate of 5,000 in radio zones that a cable joins.
The lab could run one only as unconnected meshes, each with its own operator and its own copy of every publication.

## Decisions

Unless a row has a measurement, its options were compared on paper.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What separates zones | An operator key per zone, derived from the site's; the zone in the certificate | The certificate. Two keys of one type are easily confused, and no test with one zone would notice. Records of 0.7.0 embed the certificate, so the zone follows the label after a byte that UTF-8 does not use. The first zone's bytes are unchanged |
| The site's ID | A random ID beside the key; the operator's public key | The public key. Every backup, invitation and signature already carries it, also those of 0.7.0. A random ID in the backup would separate exactly the same installations. It could also outlive a replaced key, which is not built |
| A zone's ID | A counter; a hash of its name | 32 bits of the hash. Two computers that create `east` create the same zone, and a collision is refused |
| Revocations and closures | Site-wide; in their zone | In their zone. A closure has 32 bytes per box, so ten zones would put 160 KB on every box. Other zones learn only which gateways to trust |
| Where the directory is | Only on gateways; in every box's log | In the log, so that it is confirmed and restored like a template, and a replaced gateway gets it from its own zone. This is the one cost that grows with the zones: see below |
| The exchange between gateways | The log's sync machine; a separate push | A push of about 200 lines. The machine compares whole logs and pulls, so a blank gateway would have to be trusted before it has the directory that says whom to trust. With a push, only the sender decides. The selection of missing entries is shared with the operator's replica |
| How a command reaches a zone | HTTP to each gateway; forwarding through the mesh | Forwarding. HTTP needs a password per gateway. Every existing request works unchanged through `Forward`, so each zone gets the same checks against old cards, and only gateways need routes to other zones |
| A zone that is being installed | Every command waits for it; none does | Neither. With the first, creating a second zone before the first has boxes fails. With the second, a zone that loses its cable would call a replaced text current. So a zone is *linked* by the first command that reaches it, and is not current before. [Replaced](site-confirmation.md) after 0.8.0 |
| Origins in other zones | Listed in each edit; the gateways | The gateways. A zone that is added later needs origins for existing templates. In the edit's own zone they are not added, so nothing new is trusted there |
| The building view | One box polls 5,000; a gateway polls each zone | The gateways, in parallel. Each gets a grant of its own, because every polled box learns the grant that it is shown |

## Measurements

An idle hour in the simulator, with zones of five boxes (`mesh_formation.rs`):

| Zones | Packets sent by an ordinary box | By a gateway | Bytes in a box's `records/` |
| ---: | ---: | ---: | ---: |
| 2 | 521 | 3,412 | 3,021 |
| 10 | 519 | 3,503 | 7,533 |

So airtime does not depend on the zones, but flash and memory do, by about 560 bytes per zone: the entries of its creation, invitation and link.
Replacing or revoking an ordinary box adds no entry while its zone's gateways respond.

90 boxes in three zones, with 20 MB each, an edit while one zone had no gateway and another only one, and 39 prompts. One run each, with debug builds on a loaded machine:

| | TTFT p50 / p95 / p99 | Control packets/s | Violations |
| --- | --- | ---: | ---: |
| Simulator | 1.01 / 24.61 / 25.27 s | 212 | 0 |
| Real processes | 1.01 / 24.61 / 25.29 s | 204 | 0 |

`large-site` scaled to 1,000 boxes in two zones, seed 101, with a SmolLM2-135M profile of 119 tokens/s, in one simulation: 1,375 prompts without a violation, TTFT p50 / p95 / p99 of 0.42 / 0.95 / 2.46 s, and excess of 0.04 / 0.60 / **1.69 s**, which misses the target of 1 s.
Control airtime was 1.2 %, and 2.7 % in the worst five minutes. All 14 slowest prompts had to compute or fetch a template that other boxes use, and four of them one that only one other box uses.
The cause was not traced. Each zone learns a template's demand by itself, which may be one. The estate of 5,000 has not been run with real zones.

## What failed

- The first 200 seeds of `fuzz --estate` had 11 failures. One was [the product's](bugs/P145-entry-with-a-lost-text.md), and ten [the checker's](bugs/X146-checker-ignored-zones.md).
  After the fixes, 399 of seeds 0 to 399 passed. The other is [P147](bugs/P147-prompt-during-an-edit-on-slow-flash.md).
- A transport that accepts a foreign certificate also passes that peer's datagrams to every service, because only sending was filtered. They are now dropped on arrival, and do not count as contact with the mesh.

## Limits

- A command fetches each zone's member list several times, through its one box.
- A gateway was trusted to report its zone's confirmation, until [S411](bugs/S411-gateway-reports-confirmation.md).
- A zone whose gateways all have another model, or sharing off, has no origin, so each box computes published texts itself. The building view warns of that.
