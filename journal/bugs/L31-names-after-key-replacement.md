# Replacing the operator's key lost the residents' named templates

**Found.** A model that tested the program found it: after the guide's procedure, even the author's box answered the name with 404, and no command
printed the text.

**Cause.** A named text existed only as a record of the box's old key.

**First attempt.** A new enrolment copied the texts to `former-names/`, and logged the command that names each again. The name was a 404 until someone ran it.
Naming them at once would send them to another building if the box had moved, and an invitation does not show which it is.

**Fix.** At an enrolment, the box's old key signs its new ID, and the box publishes that signature. Its names become [pending](L10-withdrawal-deletes-other-name.md), with the former member list.
It publishes them once the boxes that both meshes have are more than half of each. Until then it answers the names itself, and treats their texts as private.

Labels and addresses were rejected as evidence, because two buildings can have the same. One former neighbor is too little, because two boxes can be sold together.

**Tests.** `name_returns_in_its_own_building_and_stays_private_in_another` and `building_needs_a_majority_of_both_meshes_with_distinct_valid_keys`.

**Cost and limits.** Each box that enrols again has a record of about 230 bytes, which shows members up to four of its former IDs. Other boxes get a name only after most of the building has moved.
A box that enrols with 0.6.0 or earlier, or with damaged credentials, signs nothing and does not count. The command with the file in `former-names/` works at any time.

**Follow-up.** An independent model that tested the fix found three faults (`key_replacement_keeps_a_name_through_a_reset_and_revives_no_ended_one`).
`reset` erased the pending names, so they are in `records/`. An author that was off published a name that the operator had removed, so each box also publishes hashes of the removed names.
And a backup that enrolled again published a withdrawn name, so a name stays private once another member has its author's former ID.
A dishonest member can therefore prevent the automatic return of a name. [L40](L40-names-on-old-backups.md) covers a backup that enrols before it has synchronized.

## Open: a dishonest member can keep a name private

Take an author whose card has a name, and one member that publishes the hash of its withdrawal. No other member has evidence.

1. The card is a backup. The author has withdrawn the name, and of the boxes that had that, only this member has returned. It enrolled with 0.8.0, which deletes the signed withdrawal and keeps the hash.
2. No withdrawal exists, and the member lies.

The hash needs no key, so the author's inputs are equal. It must not publish in 1, because a published text cannot be recalled, and so it does not in 2. The text stays on its box, and `template name` publishes it under the same name.
That is a proof only for a former mesh with a box of 0.8.0.

**A fix is left to try** for every other mesh. An enrolment keeps the signed withdrawals and removals among its copies, and an author obeys a bare hash only from the successor of a box that its own card lists with 0.8.0, or does not list.
A liar cannot choose what the author's card says. A box that the card does not list may have joined after a backup, so it would still need no proof, but must show a former ID that the other copies list.
The expected failure, `known_issue_name_returns_although_a_member_claims_its_withdrawal`, has only upgraded boxes that the author lists, so it is this case, and not that of the proof.

A second reading, without code, found two gaps in that plan:

- A box signs its own `protocol_version`. A liar that reports 0.8.0 before the replacement is listed so on the author's card, and needs no proof.
- If the author asks for the proof, a silent liar looks like the only honest witness that is off. Waiting keeps the name private, and a timeout publishes a withdrawn text. So a witness must have its proofs confirmed by the new quorum before it publishes its record, whose 2 KB cannot hold them.

A name whose box never returns is [exported on every box](L922-dead-box-name-lost-after-key-change.md), and not signed again: only an author can withdraw a name, so a box that signed it by itself would publish a text in its resident's name without consent.
