# L33: Real processes removed the private blocks of the simulated history

**Found by** a model, with the [check of removals](X2-removals-excused.md). 600 real processes on `published-building` gave 247 durability violations, all at their start. All answers were right.

**Wrong guess.** The caches were full, so I suspected an eviction: a budget that follows the free space, or files that a power cut had restored. A run of 16 boxes then showed that exactly the private blocks were removed.

**Cause.** It is in the lab. `kvmesh-lab run` copied the simulated disks without `keys/`, so the boxes could not decrypt their private blocks and usage statistics.
Every run of real processes since private state is encrypted therefore began without both.

**Fix.** The lab copies that directory too.

**Test.** `processes_can_decrypt_the_private_blocks_of_the_simulated_history`. Its workload had three violations before the fix.
