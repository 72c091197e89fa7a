# P625: A profile's block that flash refuses or loses once is not prepared again

**Open.** An independent test found it, and `tests/reproductions/requests/profile_not_prepared_again.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise. An ordinary fault; it costs waiting time, never an answer.
**Promise:** CL24 (docs/operator-guide.md: "Boxes prepare a profile in about ten idle minutes"), and ST4 (CHANGELOG.md: "An idle box finds damaged blocks, and computes them again").

**Steps:** three boxes. One box's `blocks/` refuses writes for about 15 s, while the operator publishes a profile. Then it works again, and the box stays idle.

**Expected:** the box prepares the profile after the fault, as without it (the control, 15 s).
**Got:** `client list` shows 0 of 2,158 tokens after 90 idle seconds, and still after 13 minutes in one longer run. Its first command computes 1,091 tokens, and 14 on the other box.
In another run, damaged files of a prepared profile were deleted when prompts read them, and the count fell from 4,895 to 4,402 tokens without recovering in 30 s. The idle scan never found the other damaged ones.
**Repeated:** 3 of 3 runs; the control passed 3 of 3.

**Cause:** crates/kvmesh-node/src/client_profiles/mod.rs:177-179 adds a block to `offered_keys` when it is handed to the writer, whether or not the write succeeds. Line 149 then never counts it as missing. Only a restart, or an edit of the template or profile, clears the set (line 138); the retry every 600 s does not.
**Same mistake:** crates/kvmesh-node/src/background/scrubber.rs:28 and :36 read only shared blocks, and a profile's blocks have private keys.
**Remedy:** clear `offered_keys` at each `RETRY_INTERVAL` or with a backoff, and let the scrubber read the plan's blocks.
