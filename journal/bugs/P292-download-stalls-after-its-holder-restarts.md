# P292: A download stalled for half a minute after its only holder had restarted

**Found by** an independent check: if a file's only holder had sharing off, it spread at 0.6 MB/s on loopback instead of about 8.

**Wrong guess.** That the holder's missing link estimates slowed the pace. Four processes moved 145 MB in 7 s at all of the airtime, whether the holder shared or not, and at 5 MB/s at the default share.
But two of four runs at that share stood still on every box until they were stopped, one of them with sharing on.

**Cause.** The first holder has the whole file, so if it is in the first wave it restarts for its switch at once. With sharing off, it does not even wait until it is idle.
Its requesters then found no source, and backed off for 30 s, and then 60 s. A start announces no file. A holder with sharing off is also nobody's neighbor, so only a random sample of four members could find it again.

**Options.** An announcement at each start would cost 24 packets per box after every power cut, for as long as a rollout is in the log.

**Fix.** A search also asks the last source, and its delays begin at a chunk's interval, from 1 to 30 s. A large building's interval is 77 s, so its delays are unchanged.
On real processes, the download now stands still for about 10 s, the timeout of the dead stream, in the two of three runs whose holder restarted for 5 s.

**Tests.** `download_continues_soon_after_a_restart_of_its_only_holder`: an outage of 4 s cost 30 s without the fix.
