# W543: a kept name got a 404 while its author's revocation spread

**Found** by an independent test, `log/kept_name_404_during_revocation`: 1.4 to 4 s on lossy links.

**Cause.** The revocation and the list of kept names spread separately, and a box with only the revocation treated the parked names as unknown. A merge also refused a kept name whose ID preceded that of its list, and counted as complete.

**Fix.** Only a list ends a name; see [the decision](../departed-authors.md). A parked name is served, and flagged as not current. A request for an imported one waits up to 10 s for the list, and then gets a 503. A merge that brings a list, and leaves the digests different, makes a second pass.

**Cost.** Signed names that 0.8.0 has parked are served again, until `revoke ID --remove-names` or `template remove`. One more round trip in such a merge. A request for a name scans the parked entries, of which there are normally none.

**Tests.** `name_is_served_without_a_list_and_a_repeated_revocation_signs_one`, `request_for_an_imported_name_waits_for_the_list_of_its_revoked_author`, `merge_brings_the_kept_names_that_precede_their_list`.
