# A household's share of the flash

One household with several rooms and device lists filled 968 MB of 1 GB in 27 minutes. A box pins up to eight published texts, but further ones competed with private blocks by value, and lost:
in `caching.rs`, twenty recurring prompts left 44 KB of 10.5 MB of templates.

Private blocks are chained, so prompts already store a common prefix once, to the last whole block. What was missing is a limit.

| Option | Result |
| --- | --- |
| A hard limit on private bytes | Not built: it leaves flash unused on a box without templates |
| Private blocks beyond half the budget rank below every shared block | Keeps the templates, but also any text that a resident marked once, ahead of prompts that are used daily. Two tests of eviction failed |
| **They rank below the published blocks only** | Keeps all 10.5 MB. Nothing changes while the cache has room, or on a box whose published texts are all pinned |
