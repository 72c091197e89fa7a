# P265: A prompt read each block of a group twice while the group was being saved

**Symptom.** `kvmesh-lab fuzz --routing hwmp --seeds 69087..69088` delayed a prompt by 0.53 s, of the allowed 0.5 s, on flash with 189 ms per operation. Of 12 shifts of that prompt, five failed, by up to 0.73 s.

**Cause.** A block stays staged until its directory's sync, and a read tried the staged name first. After the group's renames, each block cost a failed read.

**Fix.** The store remembers which staged files it has renamed. All 12 shifts pass, with at most 0.4 s. On a real card the failed lookup is probably served from memory, so the gain there may be small.

**Tests.** `prompt_reads_a_renamed_block_with_one_operation`, and the case `prompt-reads-blocks-that-are-being-renamed`.
