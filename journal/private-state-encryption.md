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
  directory entry confirms a guess. The new salt is stored with the key.
- **A miss of the first version:** recovery deleted temporary files, other models' blocks and blocks over the budget
  without overwriting them.

## Gaps of the first version

| Gap | Options | Chosen |
| --- | --- | --- |
| An upgraded store kept the old salt until its first reset, so the names of new blocks confirmed guesses too | Rename the old blocks: impossible, because a file has no tokens. Mask names with the key: needs a reversible cipher, because the index is rebuilt from names, and every tool that lists blocks would need the key | `LegacyKeys`: the old salt is used only if its key is in a file name at the start, as the block or its parent. It costs a second hash per private key |
| Migration replaced the file and then overwrote it through an open handle. A crash or error in between freed the plaintext | Rename the plaintext first: the block is missing meanwhile. A hard link: after a crash, it may or may not share the live file's sectors | Commit a copy, overwrite in place, rename. A read that finds an overwritten file uses the copy |
| After a failed migration, an eviction or a new save freed the plaintext | Read every private file before its removal: megabytes per eviction | The store lists the private files of its start until it has seen each encrypted, and overwrites those first. If that fails, the file stays |
| A start without private blocks wrote the key again, in case its first sync had failed. An error freed that copy | | Two renames made the directory entry new, but [could lose the key](bugs/L51-key-lost-in-its-renames.md). Now a copy is written in place |
| A damaged key file was replaced without overwriting | | It is overwritten |
| `state/node`, replaced every 30 minutes, had private key hashes, lengths and use counts | | Encrypted. The last plaintext version is not overwritten, because all before it are in free sectors already. After a downgrade, the statistics start empty |

The store's `erasure` tests inject an error, and a crash, at each disk operation in turn, and read every file that lost its
name. All three fail on the first version. They do not model unsynced writes.

## Check on ext4

The first version. Real processes with the stand-in, one private prompt, and a new 64 MB image per row; one run each. The image was searched
for 19 samples of 32 bytes of the prompt's state, and for the key.

| Run | Samples after the prompt | After the upgrade | After the reset | Key before; after the reset |
| --- | --- | --- | --- | --- |
| 0.4.0 | 19 | | 19 | |
| Encrypted | 0 | | 0 | Found; absent |
| 0.4.0, then upgraded | 19 | 0 | 0 | Found; absent |
| 0.4.0, then upgraded with another model | 19 | 0 | 0 | Found; absent |

A first attempt shared one image with the 0.4.0 run, and found 1 sample in every other row, probably the first token's
state, which all prompts have in common. Neither a real card nor the cipher's speed on ARM was measured.
