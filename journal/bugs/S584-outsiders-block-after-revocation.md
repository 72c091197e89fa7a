# S584: after a revocation, boxes of an open invitation could block every change

**Found** by an independent test, `log/outsiders_block_after_revocation`.

**Cause.** The selection never removed a current member, added silent ones without the check, and did not run if the set had all boxes.

**Fix.** While three boxes of the roster respond, the check applies to the final set. With fewer, every usable set needs other boxes, so the members stay. The selection is skipped only if all boxes or none are in the roster.

**Cost.** A small building with an open invitation probes its boxes after each change, and its set can shrink to four.

**Tests.** `members_of_an_open_invitation_lose_their_seats_once_they_could_block`.
