# P627: `--when-ready` only sleeps for the profiles, at the office box's speed

**Open.** An independent test found it, and `tests/reproductions/requests/when_ready_skips_profiles.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise. Plain use in a building whose office box is faster than the flats' boxes; it costs waiting time, never an answer.
**Promise:** CL25 (CHANGELOG.md, "Client profiles"): "`--when-ready` waits until boxes have prepared the profiles."

**Steps:** four idle boxes with the stand-in model, a context of 2,048 tokens and a prepared profile. The office box prefills 800 tokens/s, and the others 200. Edit the template's first line with `template publish --when-ready`, and run `client list` on a flat's box when it returns.

**Expected:** the profile is prepared on the new text, as when all four prefill 200 tokens/s (the control: 11,280 of 11,280 tokens).
**Got:** exit status 0 and "computed by 4 of 4 boxes", but the flat's box has 8,708 of 11,280 tokens.
**Repeated:** 3 of 3 runs; the control passed 3 of 3. With a profile of 2,300 tokens, the additional sleep for the households' own prompts hid it.

**Cause:** crates/kvmesh/src/operator/template_readiness.rs:68-76. The command polls the boxes only for the template's blocks. For the profiles it sleeps for a time that the box of `--url` predicts from its own rate.
By reading, a box whose background budget is spent (crates/kvmesh-node/src/client_profiles/mod.rs:192) is missed likewise.
**Remedy:** report each box's prepared count, which crates/kvmesh-node/src/client_profiles/mod.rs:240 already keeps independent of the household, and wait for 95 % of the boxes. Otherwise describe the wait as an estimate.
