# S576: The page does not list the failed requests that the box reports

**Open.** An independent test found it, and `tests/reproductions/access/page_omits_failed_requests.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise (privacy). Plain use.

**Promise:** PV5: "The box's page lists everything that it shares" (docs/clients.md), and others learn only what the threat model lists.

**Steps:** Start three boxes. Send one of them three chats with an unknown model. Run `kvmesh status --building --json` as the operator, and read the disclosures of that box's page.

**Expected:** The page lists each kind of data that the operator receives.

**Got:** The operator receives `recent_failures`: 3 of 3 requests, with the cause `model_not_found`. None of the page's 11 rows mentions failed requests. Its row for usage enumerates the fields, and omits this one. The causes describe a household's requests: `context_length_exceeded` shows an overlong prompt, and `invalid_output` the use of tools or JSON formats.

**Runs:** 4 of 4. Control (successful requests): nothing unlisted is reported.

**Cause:** `Usage::recent_failures` (crates/kvmesh/src/status/report.rs:102, 187) was added without a change of `listDisclosures` (crates/kvmesh/src/api/dashboard/box.js:34), whose comment requires one.

**Other places,** by reading. The page also omits:
- That quorum members learn the time of the first request after a start, pause or outage, and of one for an unknown name. The threat model has that row.
- The box's context size, which every box receives, also with sharing off (crates/kvmesh/src/api/mod.rs:104). The threat model omits it too.
- The four former IDs, and the hashes of ended names.

**Remedy:** Add the rows. Test that each field of `BoxReport` and `Usage`, and each row of the threat model, maps to a row of the page.
