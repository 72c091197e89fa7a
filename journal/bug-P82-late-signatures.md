# P82: A block waited minutes for its second signature

**Found by** the fuzzer's `signature_delay`, in about one small seed of 500. A model traced thirteen, with a temporary log of each request. One was [the check's mistake](bug-X20-marked-prefix-of-a-replaced-text.md).

**Causes.**

- **One late response** (ten seeds). A response after more than 1.5 s counts as a congested relay, and stops distant background traffic for 60 to 80 s. Requests for signatures had that priority, even to a neighbor.
  On an idle channel, such responses come from a peer that is starting, or follow a request that waited for a handshake.
- **The poll interval** was a quarter of the time since the first request. After a pause of two hours, the holder slept for 30 minutes (two seeds). A late first reply also used up the verifier's time, and the holder gave up on it.

**Fix.** A request to a neighbor has the priority of nearby background traffic, as has any request of a box that no advertisement will help. That priority still yields to measured delay.
The hundreds of other holders of a published text keep the distant priority. The poll interval and its limit count only the holder's own sleeps.

**Rejected.** Ignoring late responses around a handshake. Most requests after a power cut have one, and [the slow relays](slow-mesh.md) depend on that signal.

**Cost.** In congestion, those requests compete with nearby downloads of records, and a holder polls a slow verifier more often before it asks the next.

**Tests.** The saved cases `signature-request-follows-a-late-response`, `first-reply-of-a-verifier-is-late` and `holder-is-paused-while-it-polls-a-verifier`. All failed without the fix.
