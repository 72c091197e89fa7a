# S411: one gateway could report a change as confirmed

**Found** in the threat model of 0.8.0, which listed it. In the simulator, an edit succeeded although the gateway had dropped it, and half of its zone was cut off.

**Cause.** A command reaches another zone only through two gateways, and took their response for the confirmation.

**Fix.** The members of that zone's write quorum sign receipts, which the command verifies, also for revocations, closures and links. See [the design](../site-confirmation.md#receipts).
A snapshot with an unsigned, imported entry of a set or a zone is refused, because `Entry::load` accepts those.

**Cost.** Per change and remote zone, one more round on the quorum, with one stream per member. One more entry of the directory per upgraded zone. Protocol version 3; a box still speaks 2 with 0.8.0. No prompt is affected.
On loopback, in two zones of four boxes on a loaded machine, five publications took 0.15 to 0.17 s with a debug build, and 0.12 to 0.26 s with the release build of 0.8.0. The airtime was not measured.

**Test.** `gateway_cannot_report_a_change_as_confirmed_without_its_quorum`, with replayed receipts and with none.
A site of 0.8.0 was also upgraded box by box on real processes, beside a new zone, with an edit through each zone after every box. All exited with 0. With both gateways of a zone downgraded afterwards, an edit exits with 3.
