# P267: A rollout delayed catalogs on slow and lossy links

**Found** by `kvmesh-lab fuzz --rollout --seeds 80398..80399`.

**How it showed.** 11 of 43 boxes have links of 0.5 Mbps that lose 20 % of the packets, and a rollout may use 50 % of the airtime. After a power cut, some neighbors got no summary in the 77 s until the next cut. Files of up to 0.1 MB caused no delay.

**Cause.** A restarted box has no debt, and charges a chunk by the probes of its links, which predate their degradation. So all boxes downloaded at once.
A log of every frame showed 70 % or more of the airtime in use around the one relay between two wings, with chunks taking 23 to 87 %. Radios take turns by frames, so the relay sent 1 to 5 a second, and its queue took up to 40 s.

**Fix.** In the first minute after a start or a pause, a box downloads no chunk while a reachable neighbor lacks its summary. The catalogs of that power cut then took 20.6 s, and the worst of the run 25.6 s, or 29.6 s on a later build, before that power cut.

**Not changed.** On such links the rollout still fills the channel, so other catalogs have little margin. That is because a box takes a slow chunk for contention. Charging the real airtime would make those boxes' downloads about 15 times as long, by calculation.

**Cost.** A download resumes a few seconds later after a start, or up to a minute later if neighbors are off.

**Tests.** `restarted_box_downloads_no_chunk_before_its_first_summaries_are_exchanged`, and the large case `rollout-on-slow-links`.
