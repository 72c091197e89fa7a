# An intact block was deleted after 68 minutes of read errors

**Found.** A model that read release 0.6.0 showed it with an advanced clock.

**Cause.** The twelfth failed retry counted as proof of damage. The cache had the same mistake for trust: it deleted a block whose signer was merely
unknown, as with an unreadable record segment.

**Fix.** The retries continue every 256 s. A block whose signer is revoked or blocked is deleted; one whose signer is only unconfirmed is suspended,
and the prompt's own result replaces it.

**Tests.** `block_returns_after_a_day_of_read_errors`, which replaces the test that required the deletion.

**Cost and limits.** A bad sector is read every 256 s until its block is evicted or saved again.
