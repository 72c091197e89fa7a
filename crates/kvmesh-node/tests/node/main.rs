//! Whole nodes on the calibrated stand-in, in virtual time. Every answer is compared with one that
//! was computed without a cache.

mod caching;
mod exhaustion;
mod fetching;
mod harness;
mod large_cache;
mod replication;
mod trust;
