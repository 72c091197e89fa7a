# X24: The scorer's ideal cache ignored the engine profile

**Found by** a review of the targets: a private message of 700 tokens, which no cache can help, had 1.1 s of excess.

**Cause.** The ideal cache always computed 42.67 tokens/s, the stand-in's rate. SmolLM2-135M's profile has 40.16. A slower model would have missed the target by definition, and a faster engine would have hidden its waits.

**Fix.** `workloads score`, `tail` and `recall` take the rate from `engine_profile` in the run's `report.json`. An option for the rate was not built, because it could disagree with the run.

**Effect.** On seed 101 of `default-cache` with that profile, excess p50 / p95 / p99 fell from 0.19 / 3.38 / 5.01 to 0.14 / 3.34 / 4.99 s. Earlier figures with the profile are too high by about that much.

**Test.** `test_ideal_cache_computes_at_the_rate_of_the_profile` scores one prompt at three rates.
