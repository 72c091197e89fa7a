# Encrypting private state

**Problem.** Layer 0's values identify each token, so a block file reveals its text. A door code was recovered from
a live file, and from an ext4 image after `kvmesh reset`, which only deleted files.

| Option | Verdict |
| --- | --- |
| Overwrite files at the reset | Not built: misses every block that was evicted earlier |
| Overwrite at each eviction | Not built: doubles the flash writes of private state |
| Encrypt, and overwrite the key at the reset | Chosen. XChaCha20-Poly1305 needs no AES instructions, and its nonces can be random |

- **The key has its own file.** A file that is rewritten by rename leaves old copies in free sectors.
- **Names need a new salt.** The old salt derives from the identity, which survives a reset, so a name in a freed
  directory entry confirms a guess. The new salt is stored with the key. A store that already has private blocks keeps
  the old salt until its first reset, so that they still hit.
- **Migration** keeps the old file open, commits the encrypted one, and overwrites the old sectors. A crash between
  those steps keeps the block, but leaves that file's plaintext in free sectors. A second file name would avoid that.
- **A miss of the first version:** recovery deleted temporary files, other models' blocks and blocks over the budget
  without overwriting them.

## Check on ext4

Real processes with the stand-in, one private prompt, and a new 64 MB image per row; one run each. The image was searched
for 19 samples of 32 bytes of the prompt's state, and for the key.

| Run | Samples after the prompt | After the upgrade | After the reset | Key before; after the reset |
| --- | --- | --- | --- | --- |
| 0.4.0 | 19 | | 19 | |
| Encrypted | 0 | | 0 | Found; absent |
| 0.4.0, then upgraded | 19 | 0 | 0 | Found; absent |
| 0.4.0, then upgraded with another model | 19 | 0 | 0 | Found; absent |

A first attempt shared one image with the 0.4.0 run, and found 1 sample in every other row, probably the first token's
state, which all prompts have in common. Neither a real card nor the cipher's speed on ARM was measured.
