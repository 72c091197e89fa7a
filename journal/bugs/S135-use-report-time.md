# S135: The time of a use report told how many tools a household has

**Found** by the first run of `flats_with_different_devices_and_tools_send_the_same_packets`. Both flats sent the same packets, but the house text's use report left at 3.2 s in one and at 9.3 s in the other.

**Cause.** A use was reported at the first token. With a [client profile](../client-profiles.md), that time depends on which of a flat's tools are prepared.

**Fix.** If a prompt has tools and the box holds its template, the use is reported at the submission.

**What remains.** A box that lacks the template reports at the first token, once it has saved the blocks. A long prompt still delays the box's copies, as the threat model says.
