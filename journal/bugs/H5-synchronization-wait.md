# H5: Requests that waited for the mesh had no limit and no keep-alives

**Found** by a model, with the case `box/synchronization_wait`: 240 requests took 565 MB, and a stream was silent for 60 s.

**Cause.** The model's name was resolved before both the queue's check and the stream's start.

**Fix.** A request takes its slot and its memory before any wait. A stream begins after at most 4 s, even if its request is not submitted yet.

**Test.** `requests_count_against_the_capacity_before_their_submission` and `stream_has_keep_alives_before_its_submission`.

**Cost.** A streamed request that is refused after 4 s gets an error event instead of a status.
