# L51: A power cut lost the key of saved private blocks

**Found by** the fuzzer, in seed 124163. Write errors, a kill and a power cut left three private blocks undecryptable.

**Cause.** Before a process first encrypts, it renames the key away and back, in case the key's first directory sync had failed. It skipped that only once it had decrypted something.
The simulated disk reverts each unsynced name independently, so a power cut after a failed rename or sync could revert the new name and keep the old one's removal. A journaling file system renames atomically.

**Fix.** It first tries to decrypt up to three saved private blocks. One that decrypts proves the key durable, and nothing is renamed.

**Second fix.** If none could be read, or the key had encrypted only other files, the renames still happened. Now no name of the key is removed before a new one is durable: the process commits a copy as `keys/private-state.N`, and then overwrites and removes the earlier copy.
The copy's name is synced while it is empty, so a power cut leaves no key in free sectors. A start reads the copy if the first file is missing or damaged.

| Option | Why not |
| --- | --- |
| A file that marks the key as committed | The keys of earlier releases have none, and would be renamed once more |
| A hard link | FAT, which lacks atomic renames, has none |

**Cost.** A second file of the key, and three more syncs in a start that encrypts before it has decrypted. `reset` overwrites both.

**Tests.** `failed_encryption_before_the_verification_keeps_the_key_of_saved_blocks` failed before the first fix, and `failed_encryptions_keep_a_used_key_that_no_saved_block_proves` before the second. The seed is a regression case.
