# The limits of the main job

**Question.** At which load, library, mesh size, link quality, share of failures and rate of edits does the p99 excess pass 1 s, and what gives way first?
`bench/workloads/limits.py` changes one property of `default-cache` at a time. Its runs at full size need about 150 GB together, so they run on separate machines.
