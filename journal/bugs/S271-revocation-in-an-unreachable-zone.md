# S271: A revocation in an unreachable zone was not saved

**Found** by a model's reading. No release has it.

**Cause.** A revocation is a record of one zone, and gateways exchange only site-wide entries. So `revoke --zone` failed without a route, and the box stayed a member when the cable returned.
For a gateway, the command only removed it from the directory.

**Fix.** The command signs a site-wide `DeferredRevocation`, confirms it in the zones that respond, and exits with 3. The entry holds the revocation and the list that keeps the box's names.
Every box of that zone stores both when the entry arrives, so neither a failing gateway nor the revoked box can end it. A repeated command confirms the revocation, and closes the list.

The box must be given by its ID, as without a quorum: no other zone has the labels, and one may have moved. The ID must be among those that the computer has seen in that zone, or the command needs `--allow-unlisted`.

| Option | Verdict |
| --- | --- |
| Keep it on the operator's computer, for the next command | The box would stay until somebody runs one |
| Send the bare revocation | Its names would end, which is [L52](L52-revocation-deletes-names.md) |
| Give every zone all revocations | Each would pass every gate and handshake of the site |

**A removed zone** could not be restored either: `zone create` gave it no gateway that the others admit, and dropped its exclusions. It now takes both from the zone's last entry.
The zone is linked only once that command has brought it the missed changes.

**Tests.** `revocation_in_an_unreachable_zone_takes_effect_when_a_gateway_returns` and `removed_zone_is_restored_by_its_creation`.
