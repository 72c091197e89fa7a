# A compatibility test that notices every file

**Problem.** The test replayed recorded commands, and still passed with random bytes in `state/node`,
`state/neighbors`, `state/neighbor-addresses`, `identity/seed-members` and `identity/used-grants`. No command needs
these files, and most of their loaders treated an unreadable file as a missing one, silently. A format change could
have lost them unnoticed.

| Option | Verdict |
| --- | --- |
| Checksums of the fixture | Not built: it detects damage to the fixture, but not a binary that cannot read it |
| Export each loader to the test | Not built: it makes private types of four crates public |
| Each loader warns about a file that it ignores, and the test allows no warning | Chosen. The owner of a failing card gets the same warnings |

One test replaces each file of the latest fixture by random bytes in turn, and expects the checks to fail. Only the
empty lock files are exempt. It does not try single flipped bits, which a JSON or TOML file can survive.

**Real-model state.** The fixture has a shared block of 7 tokens and a private one of 33, 922 KB in `f16`. The first
recording, with only a question after the template, saved no private block; a private system text of over 16 tokens did.
The fingerprint covers the CPU's numerics, so a box on another CPU would discard both. The test verifies the files
and imports them into the engine directly. The recorded text says that the door is red and the test's prompt says
blue, so the answer "red" proves that the state was decoded.

**0.5.0.** Its fixture adds encrypted blocks with their key, certificates, a recurring prefix, a named template and coded state of the real model, in 380 KB.
The loaders of `state/household` and `defaults/state-format` ignored a damaged file silently, and now warn. `state/local-key.v1` no longer affects any recorded
block, so the test corrupts it in the fixture of 0.4.0. There is no `state/blocklist`, which only wrong state creates.
