# P82: A block waited minutes for its second signature

**Fixed.**

**Found by** the fuzzer's `signature_delay`, in about one small seed of 500. A model traced thirteen, with a temporary log of each request. One was [the check's mistake](X20-marked-prefix-of-a-replaced-text.md).

**Causes.**

- **One late response** (ten seeds). A response after more than 1.5 s counts as a congested relay, and stops distant background traffic for 60 to 80 s. Requests for signatures had that priority, even to a neighbor.
  On an idle channel, such responses come from a peer that is starting, or follow a request that waited for a handshake.
- **The poll interval** was a quarter of the time since the first request. After a pause of two hours, the holder slept for 30 minutes (two seeds). A late first reply also used up the verifier's time, and the holder gave up on it.

**Fix.** A request has the priority of nearby background traffic, which still yields to measured delay. The hundreds of boxes that expect an advertisement first wait, for a distant verifier,
until the relays count as free: 35 s after a late response, and at most 60 s. The poll interval and its limit count only the holder's own sleeps.

**Rejected.** Ignoring late responses around a handshake. Most requests after a power cut have one, and [the slow relays](../slow-mesh.md) depend on that signal.

**Cost.** In congestion, those requests compete with nearby downloads of records, and a holder polls a slow verifier more often before it asks the next.

**Tests.** The saved cases `signature-request-follows-a-late-response`, `first-reply-of-a-verifier-is-late` and `holder-is-paused-while-it-polls-a-verifier`. All failed without the fix.

## Only the first origin was asked

In seed 100438, a text's last publisher had another tokenizer, so it could never sign. Holders asked only that box, although an earlier publisher was trusted too and had the signatures.
They now skip origins with another fingerprint, and ask the next one after each verifier. Test: the saved case `last-publisher-has-another-tokenizer`, which failed without the fix.

## Among 600 boxes

Six saved large cases failed this check, and four still did after a first fix, which had left the holders of a published text at the distant priority. There were two more causes, besides [P90](P90-late-job-replaces-a-certificate.md):

- A holder that had missed the advertisement asked in only 8 % of its passes, unless a neighbor had the signatures. In the others it now asks one verifier once,
  until such a probe has failed. Letting all holders poll was rejected, because hundreds would do so for each text of a large new library.
- After a change of the origin, stale summaries made all holders skip the wait for the advertisement, and one verifier got 500 requests. That shortcut is removed.

In seed 7528 of 200 boxes, the delay of a pass and the wait for a missing advertisement alone added up to the check's limit, and the request then took 2 ms. That wait is now 5 s shorter for a published text.
Test: the large case `pass-and-wait-for-an-advertisement-add-up`, which failed without this.

**Cost.** A box whose published blocks stay withheld sends up to one probe per pass, and a few that fail after each change of the members or templates. One simulation of `house-update-building` had 199 control packets/s
and 239 in its busiest five minutes, against 192 and 223 before these and other changes. CI does not run the large cases.

## Several texts at once

A pass started one published text. In seed 110684, a box saved the blocks of two whose advertisements did not help, and the second waited 20 s for the next pass: 60 s in all, against the check's 51 s.
A pass now starts up to four, less those still running. Boxes are still sampled, and stop probing after a failure, which bounds the requests for a large new library.

**Test.** The saved case `two-published-texts-lack-signatures`, which is that seed with shifted times. Two of 24 shifts failed.

In seed 112569, three prompts interrupted the first verifier, which signed after 58 s. A holder polled a busy verifier for twice the expected time before it asked the next, which was idle here.
The check did not count the first among the signers, and so did not subtract its busy time. A holder now asks the next after the expected time.

On 4a4ab92, the saved large case `seed-1027` had a wait of 148 s, and the small seeds 122564 and 129505 had 51 and 88 s. None was traced.
