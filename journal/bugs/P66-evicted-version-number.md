# P66: `--at` refuses an old number of a recent text

**Found by** a model. After a `republish` and six staged edits, `show --at 3` was refused, although that text is among the last eight.

**Cause.** Beyond the last nine revisions, a box keeps only the newest revision of each text.

**No change.** The promise is that the last eight texts can be read and restored. They can, by the versions that the error lists. Keeping every number of a text would let `republish` grow the records without a limit.
The guide says which number to use.
