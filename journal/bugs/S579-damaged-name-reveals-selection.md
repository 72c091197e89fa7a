# S579: With sharing off, a request downloads a damaged named template at once

**Open.** An independent test found it, and `tests/reproductions/access/damaged_name_reveals_selection.py` shows it. Line numbers are those of the tested commit.

**Kind:** security (privacy), minor. One fault: a flipped bit on the card.

**Promise:** PV7: a box with `mesh.sharing=false` "sends nothing that depends on a prompt".

**Steps:** Start five boxes, one with `mesh.sharing=false`. Another box names a text. Flip one bit of that text's `records/blob-*` on the non-sharing box, wait 3 s, and send it a chat with the name as its model. Measure what the other boxes send.

**Expected:** No packet follows from the request.

**Got:** Nothing is sent while the box is idle. Within 0.5 s of the request, a member sends it the text (3,241 bytes). That member learns the time of the prompt, and which template it selects.

**Runs:** 3 of 3, with 6 of 6 requests each. Control (intact file): 0 bytes.

**Cause:** After the start, only a request or a peer reads a named text. A failed read schedules the download and wakes the driver (crates/kvmesh-net/src/log/persistence.rs:92 and below; crates/kvmesh-net/src/log/names/listing.rs:113). Only `expedite_blob` checks `is_eager` (crates/kvmesh-net/src/log/handle.rs:164).

**Other places:** By reading, a deleted file has the same effect, and so have `/api/show` and the page's request on selecting a template.

**Remedy:** With sharing off, verify the texts on a schedule of their own, and let a request's failed read only mark the blob for the next such pass.
