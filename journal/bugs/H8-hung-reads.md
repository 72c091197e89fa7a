# One hung read stopped all disk I/O

**Found.** A model that tested release 0.6.0 found it with `storage/hung_read_thread_pool`, `storage/hung_verification` and `storage/hung_read_delay`.

**Cause.** Only a prompt's read had a timeout. It left the read running and the block in use, so each retry took another of four threads. The prompt
then refused all later blocks.

**Fix.** The disk scheduler gives every operation a deadline: 4 s for a read, 20 s for a listing and 120 s for a change. While an operation is
overdue, another of its kind on that path fails at once, so retries occupy no further thread and no write overtakes an earlier one. The store treats
the timeout like any read error. A prompt has 5 s for all failed reads together. My first version gave each read its own 5 s, and
`prompt_is_computed_when_flash_reads_hang` caught the sum.

**Tests.** `hung_read_costs_only_its_block`, `hung_read_adds_at_most_5_seconds_to_a_read_error`.

**Cost and limits.** A healthy read that takes over 4 s suspends its block for about a second, and the block is written again.
