# No checker asks a box for what it advertises

A model found this by reading the catalog checks. It also found that dropping a neighbor cancels its deadline. **No attempt was made at either.**

The node's tests in `serving.rs` fetch from a single holder after each known trigger. A general check would request a sample of each summary's blocks at the end of a fuzz run.
It would fail today wherever a block lacks its second signature (P1).
