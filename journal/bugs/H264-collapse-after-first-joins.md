# H264: Under 802.11s, silence caused more requests, which kept the channel flooded

**Partly fixed. Found by** the fuzzer with 600 boxes and `--routing hwmp`, in seed 63010. S413 (seed 70103), H463 and most of P420 have the same cause.

**How it showed.** 58 boxes first join, and all boxes restart together 145 s later. 200 s after the last fault, boxes still lacked neighbors, members, a revocation and edits.

**Cause.** The new boxes have no stored neighbors, so nothing paced their searches, which reached 1,770 requests a second. About 70 floods a second fill the channel.
The other boxes took that for a partition, and asked all members too, 12,400 times a second. Boxes with sharing off have no neighbors either (H463). Retries to boxes that are off began the same in other seeds.

**Fix.** [The send queue's stalls limit all messages to silent peers.](../backpressure.md) A local period for boxes without neighbors had only postponed the collapse by 12 s.

**Cost.** For up to a minute after a long stall, a box finds the members of a sparse partition later, and its background traffic is slower.

**Tests.** Each fails without the signal:

- `retries_to_boxes_that_are_off_leave_the_channel_to_the_others`: 587 blocks were missing from catalogs after a minute.
- `boxes_without_neighbors_stop_searching_after_a_power_cut`: 5,700 packets/s, against at most 500.
- `starting_box_that_all_others_ask_finds_its_neighbors_first`: 163 s.

## Open

The channel recovers, but [path discoveries fill it for 30 s](../backpressure.md#what-remains) after half or all of the boxes start, so a few catalogs take up to 45 s.
If a quarter of the boxes also have links of 0.5 Mbps, thousands take up to three minutes (seeds 82002, 82009 and 82012).
If a quarter of 500 boxes lose power while the others save a block, 25 catalogs take up to 35 s.

`test_known_issue[H264]` is the first 370 s of seed 63010. In its last runs, the worst catalog took 27 to 39 s instead of 93 s, and a joining box got the revocation after 59 to 74 s ([S28](S28-late-revocations.md)).
Three to nine boxes are still downloading members at its end, which is 53 s after the last start. The whole seed had one violation, a catalog of 39 s.
