# P626: `template share` has no effect on a request that selects a template

**Open.** An independent test found it, and `tests/reproductions/requests/shared_text_ignored_with_template.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise. Plain use; it costs compute, and reveals nothing.
**Promise:** CL2 (docs/clients.md, "What is shared"): "`kvmesh template share FILE` marks every system message's start that equals the file". The command prints "Prompts whose system message starts with it may use the neighbors' state".

**Steps:** publish `house`. On a flat's box, run `template share recipes.txt`. Send a chat whose system message starts with that file, with the model `house`, as the manual sets up Home Assistant.

**Expected:** the text is marked, as with the base model (the control), or as with the header, which counts "the client's leading system message".
**Got:** `marked_texts` in `/status` stays empty, and the text's blocks are saved as private ones (1 shared and 4 private blocks, against 4 and 1). No warning says so.
**Repeated:** 3 of 3 runs; the control passed 3 of 3.

**Cause:** crates/kvmesh-node/src/templates/mod.rs:149 compares the shared texts with the system message after crates/kvmesh-node/src/prompt/model_selection.rs:109 has inserted the template before it.
**Same mistake:** model_selection.rs:87-89 makes the same comparison to decide whether a client profile applies, so such a request counts as unmarked there too.
**Remedy:** compare the shared texts with the client's own message before the insertion, and add the inserted bytes, as for the header. Otherwise state the limit in the manual and in the command's output.
