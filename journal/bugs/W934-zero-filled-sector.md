# W934: A zero-filled sector of a norm was served as intact

**Found by** an independent test.

**Cause.** A range within a norm counted only from 4 KiB.

**Fix.** It counts from 512 bytes, unless all norms of that size end with those zeros, as with padding.

**Cost and limits.** A single sector within a matrix is still missed, because pruned or padded columns look the same.

**Tests.** `zero_filled_page_within_norms_is_found`.
