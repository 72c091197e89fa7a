# W230: The running boxes of a removed zone stayed current

**Found by** a model that had not written the zones, on 13 processes in three zones. 25 s after `zone remove` and an edit, a box of that zone inserted the replaced text with `is_template_current: true`, although its `doctor` reported the removal.

**Cause.** Only a quorum read checked whether the zone is linked, and a current box begins no read.

**Fix.** A current box treats the entry that removes its zone like a noticed outage. Its next read finds the zone unlinked, so requests do not wait, and are answered as not current.

**Tests.** `running_box_of_a_removed_zone_is_no_longer_current`.
