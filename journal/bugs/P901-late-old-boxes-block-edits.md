# P901: boxes of 0.8.0 that join after a zone requires receipts block changes (open)

**Found** by an independent test of S411's fix, with `zones/late_old_boxes_block_edits`. A new zone's two upgraded gateways ran, an edit was published, and three boxes of 0.8.0 then joined. The closure, and each later edit of the site, exited with 3 after 60 s. The edits still reached every box.

**Cause.** The edit saw no box of 0.8.0, and so made receipts permanent. The closure then named a set of which too few members sign them. A command whose own box runs 0.8.0 in such a zone fails too.

**Not fixed.** Two repairs were considered, and neither was built. Waiting for the first closure would expose a zone with an open invitation to S411, and would not cover a later invitation. Waiving receipts for members whose records say 0.8.0 would let a gateway replay old records.
Upgrading those boxes ends it, and the error says so. S411 gave wrong answers, so its fix stays.
