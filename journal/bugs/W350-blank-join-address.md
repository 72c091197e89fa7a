# W350: A blank box became current through a blank join address

**Open.** The fix below is commit `4d253ca6`, and was reverted. With it, the audit's seed 31 and fuzz seed 84998 passed, but five simulated tests failed, which was not traced:
`blocks_from_just_before_a_power_cut_are_advertised_as_soon_as_they_are_verified`, `additions_and_removals_cost_one_exchange_per_neighbor`, `private_blocks_cause_no_traffic`,
`catalogs_are_current_after_a_burst_to_all_members` and `staggered_boots_with_dead_boxes_cause_few_path_discoveries`. Both of its own tests are now expected to fail.

**Found** by the audit on real processes (seed 31). A zone of 7 had the confirmed template `house`. After a power cut, box 6 and both
join addresses had blank cards. Box 6 became current 0.2 s after its start with an empty log, and answered two requests with a 404.
With a template that replaces `model.name`, it would presumably have answered without the template (not run).

**Cause.** Without a usable quorum set, `read_with_join_addresses` accepted a merge with any other box at a join address, or with any
three boxes. Blank boxes look like a new building. The wait of [P86](P86-successor-answers-404.md) covers only a box at a join
address, only unknown names, and ends at the first sync, which another blank box provides.

**Fix.** If the log is still empty after such a merge, the read waits for the first entry, until 58 s after the start. Members recheck
their join addresses within about a minute, and the last 2 s are for the read. A join address that has been current for a minute ends
the read at once, so a box that joins a running building without changes does not wait.

**Cost.** Until a building has its first log entry, boxes that start together are not current for 58 s, at each such start.
Requests for an unknown name or a custom `model.name` wait meanwhile. Requests for the model file's own name never wait.

**Tests.** `blank_box_with_blank_join_addresses_is_current_only_with_the_confirmed_template` covers three placements. The first, which
is the audit's, was seen failing without the fix. A partition of 10 s stands in for the time until the members' recheck.

**Open.** A box whose join addresses are all its own still becomes current at once. Its test is
`known_issue_blank_box_at_the_only_join_address_is_current_only_with_the_confirmed_template`. The same wait should fix it, but would
also delay the first box of every new building, and was not tried.

**Limits, from reading the code.** Any entry ends the wait, even if the peer has only a part of the log so far. Waiting for a quorum set
instead would delay every start of a building that has names but no set. Blank boxes that stay cut off for over 58 s still become a new building.

No existing test changed. Three tests of `kvmesh --test server` took over 60 s on a loaded machine, probably because of the new wait.
