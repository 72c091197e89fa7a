# A read error in `records/` deleted intact blocks

**Found.** A model that tested the program found it by failing reads of `records/` for 3 s at a start, and sending a prompt meanwhile.

**Cause.** The cache treated a signer whose membership or closure was unknown like a revoked one.

**Fix.** Only a revocation or the blocklist deletes a block. Otherwise it is suspended and keeps its file.

**Tests.** `block_of_an_unknown_signer_keeps_its_file`.

**Cost and limits.** The block stays a miss until it is computed again or the box restarts.
