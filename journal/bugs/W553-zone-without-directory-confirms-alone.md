# W553: a zone without the directory confirmed edits alone

**Found** by an independent test, `zones/zone_without_directory_confirms_alone`.

**Cause.** An empty directory passed for a site with one zone, although the certificate of the box named another than the first.

**Fix.** The first zone is always required. Such an edit is now refused at its read (L511), and exits with 3 after `--without-quorum`.

**Cost.** None.

**Test.** `zone_without_the_directory_confirms_no_edit_alone`.
