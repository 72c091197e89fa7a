# P941: With sharing off, an unknown name gets a 503 in a mesh without a fault

**Open.** An independent test found it, and `tests/reproductions/log/sharing_off_unknown_name_503.py` shows it. Line numbers are those of the tested commit.

**Steps.** Of 20 boxes, four have sharing off. All are current. Each of the four gets three requests in a row for a model that does not exist.

**Result.** 6 and 4 of 12 requests got a 503 (`templates_outdated`) after 15 s. Its message recommends `kvmesh doctor`, although nothing has failed. With sharing on, all got a 404, as with 0.8.0.

**Broken promise.** LG16: an unknown name on a current box gets a 404 after one read; the listed exception is a wait of up to 15 s. The manual now allows the 503.

**Cause.** `schedule_periodic_read` (`crates/kvmesh-log/src/currency.rs:245`) waits 1 to 1.25 s per member between reads, but `begin_lookup` waits at most 15 s. This is the recorded cost of the fix of W702, a 404 for a confirmed template, which was worse.
A shorter period costs airtime in a large mesh, and a read for the request would reveal its time.
