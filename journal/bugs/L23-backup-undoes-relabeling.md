# L23: An old card or a backup undid a relabeling

**Found** by models that tested 0.6.0, with `operator/old_card_undoes_relabel` and `upgrade/restore_reverts_label`.

**Cause.** Any certificate that differed from the stored membership record counted as a new relabeling, and superseded every generation.

**Fix.** `relabel` stores the certificate's generation in `identity/relabeling`: the Unix time, but at least the last generation plus one. A box adopts any
record of a later generation. A certificate without that file, such as a pending relabeling by 0.6.0, supersedes only the undated generations of earlier releases.
If a box has both an old card and a clock that is behind the last relabeling, its new label loses. `doctor` reports that, and repeating the command works.

**Rejected.** A mark that is cleared after publication, because a copy made before the start has it too. A counter alone cannot order a new relabeling on an old card.

**Tests.** `no_restored_backup_undoes_a_later_relabeling` and `relabeling_on_an_old_disk_supersedes_those_that_it_lacks`.

**Cost.** One more file on a relabeled box.
