# The roster in the log

**Problem.** A closure was a record with a set, a storage path and a confirmation of its own. An expulsion by 0.6.0 could be undone ([S3](bugs/S3-expelled-box-returns.md)),
and strangers in the quorum could block their own expulsion ([S161](bugs/S161-strangers-hold-the-quorum.md)).

## Design

- A closure is an entry of the key `Roster(invitation)`. All entries of that key count, so it has no parents and no time, and a repeated command signs the same entry.
- It lists the first 16 bytes of each ID, inline. 1,500 boxes take 24 KB instead of 48 KB.
- The revocation gate still waits for it. The comparison carries a digest of the closures, and `ListRoster` lists only those. A whole merge would not do:
  it needs the blobs of imported templates, which the gate withholds.
- The site's ID is the operator's public key. A random ID that the key's backup carries would identify the same thing, and every signature and entry ID covers the key already.

| Option | Verdict |
| --- | --- |
| The list as a blob, rebuilt from the member list | One small entry. But a box could then know that an invitation is closed and not who stays, for ever if the blob is lost. Not built |
| A revocation of the invitation's key, beside the list | The same state. Not built |
| No gate for closures, and a revocation of every expelled box | An old card would serve a new key of a closed invitation until its next sync. Not built |
| One list per zone | A box could then take any label with a leaked, closed invitation, and two computers' lists would need a merge rule. Not built |
| **The list inline** | Chosen. It replaces [the rebuilding](invitation-closure.md), so every box downloads it |

## Old closures

A closure of 0.4.0 to 0.7.0 is imported like a template, with its record as the blob. That blob passes the gate. Of the two copies that 0.5.0 to 0.7.0 signed, one is imported.

If 0.6.0 or earlier signed one of several closures, a command reads the member lists, and signs the closures again without the boxes that are neither listed nor revoked.
That happens once, so a later command through a box that lacks members expels nobody. It is skipped while at least half of the boxes are unlisted.
At first it read only three lists, which [expelled an honest box](bugs/L270-review-expels-an-absent-box.md).

## Cost

Packets from the command until 120 s after its confirmation, in `scale::closure`, one run each. The earlier figures are from [other builds](invitation-closure.md), so they show only the trend.

| Mesh | Rebuilt from the member list | Inline |
| --- | --- | --- |
| 100 boxes with neighbors | 972 | 1,063 |
| 600 boxes with neighbors | 10,367, for two records | 16,624 |
| 600 boxes right after their joins | 16,938, the same | 20,004 |
| 1,000 boxes right after their joins | 32,778, the same | 56,960 |

That is paid once per invitation. Each later join downloads half as much of the roster, unless the building's closure is imported: then it gets both the entry and its record.
I expected the move to delete code. It deleted 110 lines of the records, and added about 400 for the entry, the import, the listing and the two fixes.
