# H12: Light traffic kept a long prefill from progressing

**Found by** a model, with the case `engine/interrupted_prefill_livelock`: 602 s instead of 15.

**Cause.** An interruption discards the running batch, and the quantum of 1 % of the wait was far shorter than a batch. The import of the tokens that a snapshot omits was discarded likewise.

**Fix.** A job adds up the time of its runs since its snapshot last grew, and its next run lasts at least that long. The quantum thus doubles until it suffices, whatever the discarded work is.

**Rejected.** Smaller batches after a preemption only move the threshold, and do nothing for the import.

**Test.** `prefill_progresses_although_each_interruption_discards_its_run`.

**Cost.** Under such traffic, a short prompt can wait for up to about two batches or imports, and [longer with a large model](H28-interruption-recomputes-prompt.md).
