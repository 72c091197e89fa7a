# S580: A marked text still names its first user after another box has used it

**Open.** An independent test found it, and `tests/reproductions/access/source_named_after_second_user.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise (privacy), minor. Plain use.

**Promise:** PV10: the page says that a marked text leaves "with this box as their source while no other uses them". The threat model lists "a marked text's only user, or else its number of uses".

**Steps:** Start seven boxes, and stop one that has sharing off. Box 1 sends a marked text, and box 2 the same text 20 s later. After 90 s and three other publications, start the stopped box, stop it 30 s later, and read its `records/`.

**Expected:** The advertisement that it receives names no user.

**Got:** It still names box 1. So boxes that join or return later learn the source too.

**Runs:** 6 of 6. Control (four users, in the same time): no user is named.

**Cause:** An advertisement is replaced only once its count has grown by the factor 2.4 (crates/kvmesh-node/src/demand/advertiser/table.rs, `claim_advertisement` and `UPDATE_FACTOR`). A sole user counts as 1, and a second as 2. The change of `sponsor` itself causes no update (crates/kvmesh-node/src/demand/advertiser/mod.rs:142).

**Other places,** by reading: the copies also keep counting against box 1's share (crates/kvmesh-node/src/demand/member_share.rs:181).

**Remedy:** Replace an advertisement that has a sponsor as soon as the template has several users.
