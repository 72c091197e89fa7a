# S418: Two requests of one home that differ in their last line publish its devices

**Open.** An independent test found it, and `tests/reproductions/requests/one_home_published.py` shows it. Line numbers are those of the tested commit.

**Kind:** security (privacy). A deterministic trigger of known bug S418, which contradicts the manual's stated rule.
**Promise:** PV13 (docs/operator-guide.md, "Client profiles"): "Only what two homes sent becomes public", and "Requests whose system texts differ only in a few last lines count as one home".

**Steps:** run `client record`. One client sends two requests whose system texts are equal except for the last line, the time, in a final paragraph of two lines. docs/real-model.md recommends that position for the date. Run `client publish voice DIRECTORY --yes`.

**Expected:** "the requests come from only one home", as with equal texts (the control).
**Got:** exit status 0, "Homes in the recordings: 2", and no warning about it. `client show` on another box prints the home's device paragraph and its private tool. Only the preview shows it beforehand.
**Repeated:** 3 of 3 runs; the control passed 3 of 3.

**Cause:** crates/kvmesh-clients/src/recording.rs:51-54. `is_same_home` needs more than half of the last paragraph's lines in common, and ignores how much of the earlier text is equal. One differing line therefore makes a second home if that paragraph has one or two lines, as does an appended paragraph.
The captured Home Assistant requests of one home pass by one line: the app's and the satellite's have two of three lines in common.
**Same mistake:** recording.rs:46-50 counts each request without system text as another home, even byte-identical ones (that case has a warning). With captured requests, one home whose second agent has other instructions also counted as two homes, which made all 32 of its tools public.
**Remedy:** compare the whole texts by their common leading lines, and treat two recordings as one home whenever the part that would become public includes all but their last few lines.
