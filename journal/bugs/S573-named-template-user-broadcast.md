# S573: Every box learns which flat has selected another resident's named template

**Open.** An independent test found it, and `tests/reproductions/access/named_template_user_broadcast.py` shows it. Line numbers are those of the tested commit.

**Kind:** security (privacy). Plain use, no fault.

**Promise:** PV9 and PV5. The page says that "Which template a prompt uses or you select on this page, and when" goes to "Boxes that supply, verify or count that template", and it lists everything that the box shares. It names this box to "Every box" only for "Texts that you or your applications marked as shareable".

**Steps:** Start seven boxes. One has `mesh.sharing=false`, and so neither supplies, verifies nor counts anything. Box 1 names `divorce-advice`. Box 2 sends the request that its page sends when the resident selects that template in the list, without asking a question. After 30 s, stop the non-sharing box, and read its `records/`.

**Expected:** No record on that box associates box 2 with the template.

**Got:** It stores an advertisement with the template's ID and box 2's ID as its only user. The member list maps that ID to the flat, and the record's arrival gives the time. Box 2's page lists no marked text and counts no hidden one. The resident has marked nothing, and has no command that ends the record: only the author can withdraw the name.

**Runs:** 3 of 3. Control (the same text as a published template): no such record.

**Cause:** Selecting a named template marks its text (crates/kvmesh-node/src/prompt/model_selection.rs:114, 138). The rendezvous box then publishes the sole user as `sponsor` of every template that the operator has not published (crates/kvmesh-node/src/demand/advertiser/mod.rs:142), and advertisements reach every box. `find_template` deliberately does not record another box's name as marked here (crates/kvmesh-node/src/templates/prompts.rs:108-121), so the page omits it.

**Other places:** docs/threat-model.md distinguishes "published, named and marked texts", and lists only "a marked text's only user". docs/clients.md, "Named templates", does not say that using one is public.

**Remedy:** For a text that a name covers, make its author the sponsor, or omit the sponsor. Otherwise say so in crates/kvmesh/src/api/dashboard/box.js:31, and send no request on a mere selection.
