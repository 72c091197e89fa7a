# P77: A background job took a saved block out of use

**Found by** the fuzzer, in seed 7015 with 600 nodes.

**Cause.** After failed writes and a power cut, a box knew 555 of 600 members. A background job read a block whose signer was among the others, and suspended it. It stayed a miss after the records had arrived.

**Fix.** A background read suspends no such block. The job computes it, and replaces its file in place. A prompt still suspends it, and then saves its own result.

**Test.** `background_job_suspends_no_block_of_an_unknown_signer`, which failed before.
