# P619: After an edit of a template's last tokens, boxes do not rebuild its marked extensions

**Open.** An independent test found it, and `tests/reproductions/catalogs/tail_edit_skips_rebuild.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, minor. It costs one miss per extension, never an answer. No guarantee has a deadline for this.

**Promise:** "After an edit, boxes compute the text again from the first change, so put the parts that change often last" (docs/operator-guide.md, section 7). That names the published text; the code does the same for the marked texts that extend it.

**Steps:** form a mesh of eight with a real model. Publish `house`, and use a marked text that extends it by 400 tokens, until all boxes have a copy. Switch off that text's two rendezvous boxes. Edit the last word of `house`. After 90 idle seconds, send a prompt with the new `house` and the same extension.

**Expected:** the idle boxes have rebuilt the extension, as they do after any other edit.

**Got:** the prompt computes 430 tokens. In the control, which edits the first word, it computes 14.

**Repeated:** 2 of 2 runs, and 2 of 3 with only the first rendezvous box off. With all boxes on, the extension was rebuilt (one run). The control passed 3 of 3.

**Cause:** a published text's tokens are truncated to a multiple of 16 (crates/kvmesh-node/src/templates/mod.rs:241), so an edit within its last 15 keeps its anchor. `is_current` compares only that anchor (crates/kvmesh-node/src/demand/advertisements.rs:189-197), so `rebase_advertisements` skips the extension (line 238), although its blocks have changed. Only the advertiser's handover then announces the new version.

**Same mistake:** by the code, `list_superseded_blocks` (line 225) keeps the old copies, and `is_superseded` in `sign_template` (crates/kvmesh-node/src/trust/certificates.rs:71-73) lets a job on the old text replace the new certificate.

**Remedy:** identify an extension's base by the digest of its text, or rebase every advertisement whose base has an edited name.
