# Residents' names on the register

## Problem

Names lived in eight slots per box, ordered by a 64-bit version. Slots, tags, pending files, a replay of commands and a quorum of five particular boxes took 1,668 lines, and
[L40](bugs/L40-names-on-old-backups.md) still lost names. The [register](register.md) orders concurrent commands by their clients' time. But it grows by union, and members sign these entries themselves. Four requirements conflict:

1. A dishonest member exhausts neither memory nor flash, and displaces nobody's names.
2. Replicas reach equal digests, or they would list their difference every 20 s.
3. A withdrawal is never refused, and no old card undoes it.
4. A resident can name and withdraw for years.

## Deleting withdrawals without forgetting them

Only the last row was built. The sizes of the others are arithmetic.

| Option | Outcome |
| --- | --- |
| Keep every withdrawal, and refuse namings at a quota | A lifetime limit. One name a day for ten years takes 1.4 MB of entries, which every member may then store |
| Keep each author's latest entries, and sign its old names again | A restored card signs a withdrawn name again, with a later time |
| A checkpoint with the IDs of all ended entries | Exact, but still a lifetime limit: 4,096 IDs take 16 KB at 4 bytes each, and a script reaches that in days |
| A version vector over the box's starts | Exact and small, but it grows with each start, must skip gaps, and does not cover imported records |
| A checkpoint with a minimum version, and the IDs that stay | Bounded. But it deletes another card's unseen name after about 20 commands |
| **Both: the last 128 to 256 ended entries, and a minimum version below them** | Bounded, and exact for everything that a quorum has confirmed |

An author signs a checkpoint at 28 entries. It leaves its names in effect and its last eight withdrawals, whose times still count against unseen namings. A version is a hybrid logical clock, so a blank card's
naming ranks above another card's checkpoints. Only a command that has read the quorum raises the minimum version. Without one, a box refuses namings once its list is full, and still withdraws.

After 1,000 namings and withdrawals, an author has at most 28 entries with under 9,000 bytes, and none of 28 backups changes the digest (`years_of_commands_take_bounded_space_and_no_backup_revives_a_name`).

**Limits.** A naming that no quorum has confirmed is deleted if its box runs 128 further commands on another card without ever receiving it. A command without a client's clock or with a wrong one can lose to a concurrent one.
If it is confirmed all the same, its box has merged the winner, and signs it again.

## Convergence under any author

Refusing entries at a quota makes the result depend on their order. So each author's entries have a total order, and whether one is stored depends only on the stored ones above it.
An insertion can then only raise a replica's sorted list, and the highest entry that one of two replicas lacks is always accepted. A withdrawal ranks above its naming, so a full quota drops the naming first.

An author has at most 72 entries with 28 KiB. Superseded entries stay until a checkpoint, because deleting one would forget what it had superseded.
Texts are on flash: 272 KiB per author and 24 MiB in all, where the authors that store the most lose first. That selection affects no digest.
Entries have no total limit, which would let many authors evict an honest one's withdrawal. The 1,500 boxes of an open invitation can thus take about 100 MB of memory (an estimate) until it is closed,
and 320 KiB of flash each with records in the old format, which every replica must keep as proof.

The rate limit stays, because a bounded set can still be rewritten without end. A receiver defers an entry beyond it, and asks again after a minute. The first version forgot that retry, so the entry waited for the next change of a digest.
The author's debt also stays in its file: the receivers keep running while it restarts ([P94](bugs/P94-restart-renews-naming-budget.md)), and its entries have no reliable time to derive the debt from.

## Boxes that are not members

An entry is valid only if its author is a member, or the operator has [kept it](bugs/L52-revocation-deletes-names.md). The member list is a separate set, so a replica *parks* the entries of an unlisted author: they stay on flash, outside the digest, and [in use](departed-authors.md).
Deleting them would lose the last copy beside a damaged member list, and every name whose revocation arrives before its list.
For the same reason, a peer confirms a name only once the author's membership record is on its flash. Without that, `name_and_withdrawal_survive_a_power_cut_without_their_author` failed.

## Records and files of 0.5.0 to 0.7.0

An old withdrawal is an empty record that knows no name. So an imported entry keeps its slot and version, the old rule decides among them, and a checkpoint lists them by those two values.
A pending name becomes an entry that depends only on its file's tag. A restored copy of the file therefore signs the same entry, which its withdrawal has superseded.
The names of a [former mesh](bugs/L31-names-after-key-replacement.md) take the same path.

## Texts

They stay on flash, and a request reads its own. Memory holds each name and size. A damaged or unreadable text is downloaded again while the request waits.
