# H408: 600 boxes on links that lose 25 % do not all join

**A limit of one distant join address, outside the promise. Found by** the workload `loss-0.25`, seed 201, which has no link-layer retransmissions.

**Cause.** It is no congestion. Links lose 0 to 50 %, routes ignore loss, and the join address is up to 17 hops away. An independent trace of 0.8.0 counted:

| One-way delivery to the join address | Boxes | Joined in an hour |
| --- | --- | --- |
| Over 2.5 % | 374 | 374 |
| 1 to 2.5 % | 91 | 81 |
| 0.5 to 1 % | 58 | 20 |
| Less | 76 | 0 |

**Calculation.** The promise covers a delivery of 10 %. At 0.3 %, a probe and one of its 16 responses arrive with 0.003 × 0.047, or once in 7,000 probes, and a handshake of 16 copies each way succeeds once in 450.
Those 7,000 probes of 259 bytes cross four links on average before their loss, which takes 17 s of airtime at 5 Mbps. The 76 boxes would need 1,300 s for one identification each, and 13,000 s at the 10 % that background traffic may take.
A joining box knows no nearer member, and may send no broadcast, so only more join addresses or the radios' retransmissions shorten that. With `--link-retries`, the same workload formed its mesh. It was not run again with [backpressure](../backpressure.md).
