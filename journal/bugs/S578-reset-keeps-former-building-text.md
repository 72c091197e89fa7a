# S578: `reset` leaves a text that was named in a former building

**Open.** An independent test found it, and `tests/reproductions/access/reset_keeps_former_building_text.py` shows it. Line numbers are those of the tested commit.

**Kind:** security (privacy), minor. No fault.

**Promise:** `kvmesh reset` erases the "texts named before a new enrolment" (docs/configuration.md, "Data directory"), and "what the box has learned from the former resident" (docs/operator-guide.md, section 10). The manual also says that named templates stay, but this text is not named in the box's building, and no other box has it there.

**Steps:** Name a text on a box. Stop it, and run `join --replace` with another building's invitation. Start it, stop it, run `kvmesh reset --yes`, and start it for the new resident.

**Expected:** The text is gone.

**Got:** `reset` reports `former-names` as erased, but the text is still unencrypted in `records/pending-name-*`. The box lists it as a model, and `/api/show` gives it to any client of the new resident.

**Runs:** 3 of 3. Control (the text is shared with `template share` instead): no file has it.

**Cause:** An enrolment under another operator saves each name twice: in `former-names/`, and as a `FormerName` in `records/` (crates/kvmesh/src/operator/enrolment.rs:252, crates/kvmesh-net/src/log/names/former_name.rs:46). `reset` erases only the first (crates/kvmesh/src/commands/reset.rs:14).

**Remedy:** Overwrite and delete `records/pending-name-*` in `reset`, at least for names that the log does not have. Or list the remaining names in its output, and correct the table.
