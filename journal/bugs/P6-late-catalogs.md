# P6: The manual excused late catalogs in several situations

Models found these in the simulator. Other files cover [late radios](P6-late-radios.md), [802.11s](H20-power-cut-under-hwmp.md), [a box that has just joined](P5-late-catalogs-in-large-seeds.md)
and [the slow relay](P43-late-catalogs-in-saved-cases.md). This one covers a restart with a full cache, which is **partly fixed**.

**Fixed.** After 30 s of reads, a prompt stopped the verification, so a default cache missed the 60 s after a power cut. A prompt now stops it only after 60 s.
The cost is that prompts share the CPU with it for that long. Their reads still go first. Test: `full_default_cache_is_advertised_within_60_s_of_a_power_cut_during_a_prompt`.

**Before stale summaries.** The promise is 60 s after a power cut, and two situations missed it.

- **A slow card or a larger cache.** A restarted box must serve a block intact or not advertise it, and only reading a block shows that it is intact. So no design can advertise 1 GB in 60 s below 17 MB/s.
  Test: `known_issue_full_default_cache_on_a_slow_card_is_advertised_within_60_s_of_a_power_cut`. It replaces a test of 30 s after a restart, which is not promised.
- **Full caches on all boxes.** All send large snapshots at once, 40 and 50 s after the power cut. With 950 blocks each in `building`, all catalogs were current after 55 to 58 s among 30 and 100 boxes (six runs),
  but after 101 s among 600 (two runs). Test: `known_issue_full_caches_of_all_boxes_are_advertised_within_60_s_of_a_power_cut`, which CI ignores because it takes minutes.

The fuzzer applies 30 s to old blocks after a restart of only some boxes, which is stricter than the promise. In seed 112266, a card that took 162 ms per read verified a block after 28 s, and it arrived after 30.5 s.

**Failed attempt.** Without the batch at 40 s, the 600 boxes took 103 s. Deltas into a filter that is sized in advance were rejected on paper: a key costs about four times as many bytes in a delta as in a snapshot.

Fuzz seed 121921 shows the same after one restart: on a card with 198 ms per operation and 21 % read errors, an old block arrived after 42.6 s.

## Stale summaries

A neighbor used to replace a restarted box's summary, of which nearly every entry was still right, by one of the few blocks that the box had verified in 3 s.

- An update now says whether it is partial. The neighbor keeps the last complete summary beside it, until the next complete one. Such entries are stale ones: the restarted box does not repeat them, and a damaged block is a miss.
- A box saves its catalog every five minutes, if it has changed, so the same holds after a power cut. That takes at most 35 MB of writes a day.
- The file also lists the box's own blocks that are ten minutes old. The others are verified first, because a neighbor's file may lack them.
- A neighbor states the version of its stale summary. If that covers the old blocks, it gets no batch of them, and the complete summary within a second per member. That removes the snapshots that congested the mesh.

The checker counts a stale summary as part of the catalog, and still rejects any sent summary with a damaged block.
`power-cut` (seed 1) with caches of 600 MB has no violation, and 7.3 % control airtime in its worst five minutes.

## A third box's copy

A neighbor without a stale summary still waited for the verification. In `faults-default-cache`, 30 wiped boxes start beside 70 restarted ones whose cards need 30 s for 600 MB.
Seeds 1 and 101 had 3 to 40 `catalog_delay` violations, by build, all of old blocks and up to 4.7 s late. In fuzz seed 40172, both boxes had lost power 13 s after a save,
so the receiver's file lacked the block, and the holder's card needed 33 s to reach it.

A box that has had only partial summaries of a neighbor for 8 s now asks it which boxes hold its stale summary, and downloads that from one of them.
It does not ask if it has one on flash and all its neighbors have restarted, so a power cut of the building causes almost no requests.
A first version asked the box's own neighbors. That left one violation on seed 101, where a wiped box had only two neighbors for 18 s, and both had restarted. That seed now has none.
Test: `restarted_box_copies_the_stale_summary_of_a_verifying_neighbor_from_a_third_box`.

This was first rejected, as an announcement of unverified blocks. But the restarted box announces nothing: the receiver gets the stale entries that its other neighbors hold anyway, and a damaged block is a miss.
A dishonest third box can cause misses of that one neighbor until its complete summary arrives.

**Rejected.** The restarted box could send its own saved summary, which would advertise blocks that it may be unable to serve. Or it could refuse new neighbors until it has verified, which would pass the check and help nobody.

**Open, at a physical limit.** No box has a summary of the blocks that were saved in the last five to ten minutes before a power cut of the whole building. Those are verified first, so this matters only if they take the card over 50 s.
A damaged block [ends the deferral](P422-damaged-blocks-in-stale-summaries.md) of the complete summary.
The two known-issue tests cut the power in the instant of their saves, and so show this case.
