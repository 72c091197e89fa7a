# The names of a box that has left

A revocation is a record, and its list of kept names is an entry of the log. Four bugs came from one mistake: a missing list counted as an empty one (W543, L502 to L504).
The invariant is now that **only an operator's list ends a departed box's names.**

| Option | Outcome |
| --- | --- |
| One item for the revocation and its list | Boxes of 0.8.0 still spread the bare record |
| Confirm the open list first | Delays a revocation by up to a minute, and a box outside the quorum can still get the record first |
| Exchange parked names | A revoked box could add names, and digests would differ from those of 0.8.0 |
| A 503 for every parked name | No wrong answer, but an outage until someone repeats the command |
| Serve every parked name | Contradicts `box_that_missed_an_old_revocation_revives_none_of_its_names`, because a revocation of 0.7.0 ended names without a list |
| **Serve signed parked names as not current; imported ones wait for the list** | No 404 in 10 revocations with 30 % loss, in each of three runs; 0.8.0 had some in the first or second |

A name contains its text's digest, so a parked name never has a wrong text. The box may only have missed its end, which the flag says.

A snapshot includes the parked entries, so that a command can sign the missing list. It does so for its own target, for a revocation that it restores, and for the boxes that its closure has parked.
It signs none for other unlisted authors: their membership record may only be damaged.

Concurrent lists merge by union, because each read may have missed a name. A [removal](bugs/W740-earlier-revocation-restores-names.md) is the exception.
