# A fault in one small file kept a box from answering

**Found.** A model that tested release 0.6.0 found it with `storage/start_blocked_by_one_file`.

**Cause.** Reads at the start had no deadline, and unreadable credentials or records ended the process.

**Fix.** Reads have [deadlines](H8-hung-reads.md). Without its identity or records, a box runs like one that is not enrolled, reports
`unreadable_files`, and reads them again every 5 s. Once they are readable and no request is open, it saves its state and executes itself again,
because a node cannot gain a mesh while it runs.

**Tests.** `box_answers_without_its_identity_or_records_and_joins_once_they_return`.

**Cost and limits.** Such a box refuses template names, and refuses connections while it loads the model again.

My first version also left the mesh for unreadable seed members or join addresses, which a box with a member list does not need
(`box_with_a_member_list_needs_neither_its_seed_members_nor_its_join_addresses`).

An independent model that tested the fix found that the restart failed if an upgrade had replaced the program meanwhile. Its path is read at the start.
