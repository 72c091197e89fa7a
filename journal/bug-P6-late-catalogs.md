# P6: The manual excused late catalogs in several situations

Models found these in the simulator. Other files cover [late radios](bug-P6-late-radios.md), [802.11s](bug-H20-power-cut-under-hwmp.md), [a box that has just joined](bug-P5-late-catalogs-in-large-seeds.md)
and [the slow relay](bug-P43-late-catalogs-in-saved-cases.md). This one covers a restart with a full cache, which is **partly fixed**.

**Fixed.** After 30 s of reads, a prompt stopped the verification, so a default cache missed the 60 s after a power cut. A prompt now stops it only after 60 s.
The cost is that prompts share the CPU with it for that long. Their reads still go first. Test: `full_default_cache_is_advertised_within_60_s_of_a_power_cut_during_a_prompt`.

**No design can meet 30 s.** A restarted box must serve a block intact or not advertise it, and only reading a block shows that it is intact. At 20 MB/s, 30 s read 600 MB of the default 1 GB.
Test: `known_issue_full_default_cache_is_advertised_within_30_s_of_a_restart`.
That deadline is not promised: the 30 s are for new blocks, and old ones have 60 s after a power cut.

**Open.** If every box has a full cache, all send large snapshots at once, 40 and 50 s after a power cut. With 950 blocks each in `building`, all catalogs were current after 55 to 58 s among 30 and 100 boxes (six runs),
but after 101 s among 600 (one run). Not tried: a filter that is sized for the whole cache at the start, and filled by small deltas.
