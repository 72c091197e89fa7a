# S41: A restart dropped the pending audit of fetched state

**Found by** a model that tested the real programs. A box that restarted 2 s after a fetch audited nothing in 640 idle seconds. Only [colluders](W25-colluding-signers.md) can make that state wrong.

**Cause.** Only a prompt queued an audit, and the queue is in memory. A full queue or a spent budget dropped it too.

**Fix.** The template's file lists the [fetched digests](W61-prefix-of-another-template.md) until they are audited. Once its blocks are verified after a start, and then every 30 minutes, a box recomputes the templates that have any.

**Rejected.** Auditing each certificate that lacks the box's own signature misses a fetched prefix. It could also repeat for ever, because a full certificate drops a signature that does not count yet.

**Test.** `pending_audit_survives_a_restart` failed before. On real processes, the first case now audits 14 s after the restart.

**Limit.** What an earlier release fetched is still audited after its next use.
