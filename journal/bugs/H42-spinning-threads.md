# H42: One other busy process made a box at least 35 times slower

**Found by** a model, on real processes of 0.7.0.

**Cause.** ggml's threads spin at a barrier after each operation, and a token has hundreds. While another process had one thread's CPU, all others waited for its whole time slice.

**Fix.** In [our backend](../backend.md), a job waits only for tasks that have started, never for a thread. Workers offer their CPU between tasks, so that they are rarely preempted within one, and sleep after 0.2 ms without work.
On four CPUs of a quiet Zen 3, 32 tokens with SmolLM2's shape took 0.12 to 0.17 s alone, 0.17 to 0.21 s beside one busy process, and 0.17 to 0.21 s beside two (nine answers each).
A model that runs on llama.cpp's backend still has its barriers.

**Tests.** `a_job_does_not_wait_for_a_worker_that_never_runs` and `idle_workers_sleep`.

## On llama.cpp's backend

**Fix.** Spinning threads use every CPU that they get, so the process's CPU time during a batch tells how many those are. The next batches use that many threads.
All threads are tried again after 20 times the stalled duration, and at most 60 s. No result depends on the thread count.

**Rejected by reasoning.** ggml's barrier can sleep only with OpenMP, which would add a library to every package.

**Limit.** One batch stalls at each retry. Another thread of the box's own process is not noticed.

**Test.** `thread_count_follows_the_cpus_that_other_processes_leave`, which models the stall.
On four loaded CPUs with a busy process, `kvmesh-lab calibrate --thread-count 4 --round-count 1`, whose reference runs on that backend, was twice unfinished after 45 s before the fix. With it, both runs finished, at 202 and 180 tokens/s. Generation was not measured.
