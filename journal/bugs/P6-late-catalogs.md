# P6: The manual excused late catalogs in several situations

Models found these in the simulator. Other files cover [late radios](P6-late-radios.md), [802.11s](H20-power-cut-under-hwmp.md), [a box that has just joined](P5-late-catalogs-in-large-seeds.md)
and [the slow relay](P43-late-catalogs-in-saved-cases.md). This one covers a restart with a full cache, which is **partly fixed**.

**Fixed.** After 30 s of reads, a prompt stopped the verification, so a default cache missed the 60 s after a power cut. A prompt now stops it only after 60 s.
The cost is that prompts share the CPU with it for that long. Their reads still go first. Test: `full_default_cache_is_advertised_within_60_s_of_a_power_cut_during_a_prompt`.

**Open.** The promise is 60 s after a power cut, and two situations miss it.

- **A slow card or a larger cache.** A restarted box must serve a block intact or not advertise it, and only reading a block shows that it is intact. So no design can advertise 1 GB in 60 s below 17 MB/s.
  Test: `known_issue_full_default_cache_on_a_slow_card_is_advertised_within_60_s_of_a_power_cut`. It replaces a test of 30 s after a restart, which is not promised.
- **Full caches on all boxes.** All send large snapshots at once, 40 and 50 s after the power cut. With 950 blocks each in `building`, all catalogs were current after 55 to 58 s among 30 and 100 boxes (six runs),
  but after 101 s among 600 (two runs). Test: `known_issue_full_caches_of_all_boxes_are_advertised_within_60_s_of_a_power_cut`, which CI ignores because it takes minutes.

The fuzzer applies 30 s to old blocks after a restart of only some boxes, which is stricter than the promise. In seed 112266, a card that took 162 ms per read verified a block after 28 s, and it arrived after 30.5 s.

**Failed attempt.** Without the batch at 40 s, the 600 boxes took 103 s. Deltas into a filter that is sized in advance were rejected on paper: a key costs about four times as many bytes in a delta as in a snapshot.

Fuzz seed 121921 shows the same after one restart: on a card with 198 ms per operation and 21 % read errors, an old block arrived after 42.6 s.
