# A power cut that changes all addresses but one

## Problem

With new DHCP leases and one fixed box, a mesh of 0.4.0 never formed again. Each box reached the fixed one, and two rules then blocked it:

- It changed its listed address only on the reports of two peers, and could not find a second.
- It pushed records to a peer only after a third box had confirmed the revocations, so even a new membership record would have stayed local.

## Options

| Option | Verdict |
| --- | --- |
| Trust the only witness, or the box at the join address | It may be the revoked box |
| The fixed box passes on the addresses that it observes | A new message, which 0.4.0 does not answer, and unsigned addresses |
| Repeat the `Join` exchange with the one respondent (chosen) | Every release answers it without a witness. It reports the address, delivers the box's own record, which is public anyway, and returns two others |

The witness rule is unchanged. Only the address rule yields: after 5 s with a single respondent, its report suffices. A false report
makes unreachable a box that nobody else reaches, and two later reports correct it.

The search then asks members whose address has changed, and a failed link is retried when its peer's address changes. After its survey,
a box keeps asking one member every 3 s, because the fixed box may start last and need not be a join address.

## Measurements

Time from the fixed box's start until every box lists every new address. Simulator, three seeds each. Before the change, the cases of 3 and 8 boxes had not ended after 600 s.

| Boxes | The fixed box | It starts with the others | It starts 5 minutes later |
| --- | --- | --- | --- |
| 8 | Is the join address | 6 to 8 s | 3 to 4 s |
| 30 | Is the join address | 28 to 48 s | 29 to 44 s |
| 100 | Is the join address | 41 to 58 s | |
| 30 | Is any member | 27 to 36 s | 87 to 153 s |

The last cell grows with the mesh: 600 members take 30 minutes to ask.

With 12 real processes in network namespaces, a publication that began 1 s after the start was on all boxes after 35 to 42 s in three runs, one
of which swapped the addresses among the boxes. With 0.4.0 it failed. I expected more frequent exchanges to shorten that time, but the earlier schedule gave 38 and 40 s.
