# Just after a start, a lookup contacted a fourth box

A model found this with the new check `peer_limit_by_packets`, which failed in four of four seeds with 600 nodes.

**Cause.** The fix of H20 makes a starting box ping a running peer before its first request to a distant one. A lookup's request did that too, and could wait 18 s for it.

**Fix.** A lookup's requests are not paced.

**Test.** The saved case `lookup-after-a-start-pings-a-fourth-box`, which failed before. Seeds 4103 and 4104 pass again. **Cost.** After a power cut, each prompt can start up to three path discoveries at once, as before that fix.
