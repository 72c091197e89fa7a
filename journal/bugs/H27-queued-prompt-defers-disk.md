# H27: Two prompts that arrived together stalled the disk

**Found by** a model in a recorded history, and reduced to the case `core/queued_prompt_defers_disk`. The box served no block, and SIGTERM took 18 s or failed.

**Cause.** A prompt that interrupts a background job defers other disk operations until its own reads. If a shorter prompt overtook it, each operation waited 3 s for as long as that one ran.

**Fix.** The queue drops the deferrals of all prompts that do not run next.

**Test.** `overtaken_prompt_does_not_defer_the_disk_while_it_waits`.

**Cost.** None.
