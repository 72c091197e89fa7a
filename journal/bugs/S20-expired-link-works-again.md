# An expired operator link worked again after damage to one file

A model found this with the case `privacy/known_19_expired_link`.

**Cause.** Only `identity/used-grants` said that a link had been used, and an unreadable or damaged file counted as empty.

**Fix.** The link is signed for a session ID that changes at each start, so its expiry needs no file, and also holds on an old card. Polled boxes, and links that 0.6.0's command makes,
still use the file. It has a checksum, is never overwritten after a read error, and once it was damaged admits no link of the old kind.

**Test.** `expired_link_stays_expired_without_the_ledger`.

**What remains.** A polled box whose file is lost answers an old grant once more. Only a dishonest viewing box would send one.

The first version read the file only for a new grant, so a start did not report its damage. `random_bytes_in_any_one_file_fail_the_checks` caught that.
