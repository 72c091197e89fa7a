# The operator's commands and the building view

All figures are from real processes with the stand-in engine, on a shared 32 vCPU AMD EPYC VM.

## The building view with 1,000 boxes

The view had been tested with 1,000 mocked rows, where rendering looked like the cost. Against
`kvmesh-lab up --nodes 1000`, rendering was never the problem. Every 3 s the browser downloaded all
reports, 224 KB/s. The laptop is on the same Wi-Fi, where a 2 Mbps link carries 250 KB/s, so the page cost
60 times the airtime of the polls that had been paced so carefully.

| Change, by itself | Before | After |
| --- | --- | --- |
| The box filters, counts and sends 20 rows | 224 KB/s to the browser | 4.8 KB/s; 11 KB in 5 ms per refresh |
| Poll spacing 64 ms to 32 ms | Complete after 66.6 s, at 40 packets/s | 36.6 s, at 57 packets/s |
| Problems grouped by kind, with one remedy | 200 dead boxes were 200 equal paragraphs | One paragraph |

Two more runs on a new mesh filled the view in 36.5 and 36.6 s. The first, begun 150 s after the start while
discovery still sent 58 packets/s, reached 77 packets/s. The old code was measured once, not alternately.

The spacing had assumed 4 packets per poll. A poll rides in its handshake and takes 2. Halving it again
would spend half of the 250 packets/s at which the mesh floods, to save 16 s; the visible rows are polled
first instead. Compression was not tried: it would shrink the response, but keep it linear in the boxes.

The whole-building poll stays the largest gap between small and large inputs:

| Command | 3 boxes | 1,000 boxes |
| --- | --- | --- |
| `status`, `dashboard`, `template list` | 0.01 s | 0.01 s |
| `members` | 0.01 s | 0.28 s |
| `template publish` | 0.01 s | 0.37 s, and 0.32 s with 200 boxes off |
| `revoke`; `invite --close` | | 0.8 s; 0.9 s |
| `status --building` | 1.0 s | 35 s, and 40 s with 200 boxes off |

With 100 templates of 64 KB, `template list` took 0.19 s and a small `publish` 0.15 s. `template republish`
took 119 s for those 6.5 MB, probably at the peers' rate limit. It prints its progress, and was left so.

A poll just after an edit can precede the edit: 979 of 1,000 boxes had it when they were asked.

## Grants that expire without a clock

The operator's grant releases usage figures, which show when a flat is occupied. It never expired, so one
dashboard link let its viewing box watch the building for ever.

| Option | Why not |
| --- | --- |
| An expiry time | Boxes have no reliable clock |
| A nonce from the viewing box | Ends the browser's access, but not that of a dishonest viewing box |
| A nonce from each polled box | The key would have to stay online for the whole visit |
| Usage encrypted to the operator | The viewing box serves the script that would decrypt it |
| Only the highest serial number is valid | One link made with a clock in the future locks the operator out |
| Each box times a grant from its first sight, and lists it on flash (chosen) | |

The list holds 256 serial numbers and refuses those below it. The costs are one small write per box and
link, and a new link after a box restarts, because it cannot know how long it was off. A dishonest viewing
box can postpone its 12 hours, but not repeat them. Reports keep their format, so a box of 0.1.0 still
shows its health; it just does not understand the new grant.

Free flash had counted as health. It falls by one block per 256 private tokens, so any member could read
the time and length of a neighbor's prompts. Without a grant a box now says only whether it is low.

## What the operator's computer must remember

Three faults had one cause: a command trusted the box's state alone.

| Fault | Remedy, in a file beside the key |
| --- | --- |
| A rollback that was not confirmed, repeated as the error advised, restored the bad text | The unconfirmed edit, which the same command repeats |
| The first box with a new card confirmed a change alone, and a closure through it would have expelled all others | The members seen so far |
| An unused invitation could not be found, and so not closed | The invitations created |

[Edits from two computers](template-history.md) needed more than these files.

A restored key has no such files. It refuses a box with fewer than three members and no operator record,
which is exactly what a blank box looks like. Refusing every mesh of one box was simpler, but would have
stopped everyone who tries kvmesh on one machine; `init` marks a new key instead.

## Roll-outs

A running mesh of 1,000 boxes of 0.1.0 moved to 0.2.0 in batches of 50 to 250, and 10 boxes to another model
and back. After each batch the view's counts equalled the boxes moved, and all boxes kept the template.
The first box on the new model had no neighbor at one poll, more than 60 s after its start, and 8 at the next look.

A digest list holds for one fingerprint, so boxes on the new model could not fetch published state, and
nothing said so. The view now warns, and `template republish` makes another box vouch. That command also
serves after the office box has died.

Rotating a leaked key was rejected: whoever has the leaked key can sign the same rotation. A new key is a
new mesh, and a box now joins it when it finds the invitation in its data directory, keeping its label.

## Diagnosis

An idle box is silent, so `doctor` called a neighbor that had been dead for a minute reachable, and told a
revoked box that all was well. It now contacts each neighbor. A box gives its ID to anyone but answers only
members, which separates "refused" from "off" without a new message.

With one box's clock in 1970 and another's in 2099 (libfaketime), enrolment, a publication, a fetch of
392 tokens between the two and the building view all worked.

## Text files

Byte order marks, UTF-16, all line endings and final whitespace give the same template. Non-breaking
spaces, decomposed accents and spaces at the ends of inner lines are kept, because a client that sends the
same file as its system message must match it token for token.

## Labels, refusals and missed quorums

The invitation key signs a box's key and label, so a new label needs an invitation but no new key: `relabel` signs again,
and the box's next member record carries it, which 0.1.0 and 0.2.0 accept. A closed invitation still works for the boxes on
its list. A label that the operator signs would need no visit, but a new record type, which older boxes reject.

A refused box could be told why, but a non-member must get nothing. Its own records separate two cases instead: a box that
never listed another has a closed or a foreign invitation, and one that did is revoked or was left out of a closure.

A waiting command polls the building to name the missing boxes, but only up to 32: a larger mesh misses a quorum because of
the network, where a poll adds 70 packets/s.
