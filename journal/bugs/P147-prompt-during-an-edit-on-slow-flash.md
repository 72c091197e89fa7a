# P147: A prompt is late while its box receives an edit on very slow flash (open)

**Found by** seed 328 of `kvmesh-lab fuzz --estate`. A gateway had restarted 13 s earlier, and each of its flash operations took 186 ms. Beyond its own three reads, a prompt waited 0.54 s, and 0.92 s with a later build. The limit is 0.5 s.

**Cause.** Not traced. Without the edit that a neighbor submits 0.2 s before the prompt, the case passes, so each read probably waits for a running write of the log. Whether a box that is no gateway has the same delay was not tested.

**Test.** `tests/known_issues/simulator/edit_on_slow_flash.case.jsonl`.
