# L51: A power cut lost the key of saved private blocks

**Found by** the fuzzer, in seed 124163. Write errors, a kill and a power cut left three private blocks undecryptable.

**Cause.** Before a process first encrypts, it renames the key away and back, in case the key's first directory sync had failed. It skipped that only once it had decrypted something.
The simulated disk reverts each unsynced name independently, so a power cut after a failed rename or sync could revert the new name and keep the old one's removal. A journaling file system renames atomically.

**Fix.** It first tries to decrypt up to three saved private blocks. One that decrypts proves the key durable, and nothing is renamed.

**Limit.** If none of them can be read, or the key has encrypted only other files, the renames still happen.

**Tests.** `failed_encryption_before_the_verification_keeps_the_key_of_saved_blocks` failed before the fix. The seed is a regression case.
