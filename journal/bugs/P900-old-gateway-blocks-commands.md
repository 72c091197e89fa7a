# P900: one gateway of 0.8.0 made commands fail beside an upgraded one

**Found** by an independent test of S411's fix, with `zones/old_gateway_blocks_commands`. One gateway of an upgraded site ran 0.8.0 again, as after a replacement from an old image. In two runs, 13 and 12 of 32 edits exited with 3, although each zone had an upgraded gateway.

**Cause.** The command took the first route that responded, and a box of 0.8.0 cannot decode a request for receipts. The repetition selected the same route.

**Fix.** If the zones require receipts, a session excludes a relay or gateway whose member record has protocol version 2, as long as another route reads the quorum. The record only selects the route, so a false one waives no receipt.

**Cost.** A further route, quorum read and snapshot per such box. Other sites send nothing more.

**Limit.** The command's own box is on every route, and must be upgraded (P901).

**Test.** `old_relay_or_gateway_is_avoided_once_both_zones_require_receipts` covers the selection. The case needs the program of 0.8.0, and passed in three of three runs.
