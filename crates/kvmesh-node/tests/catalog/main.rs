//! Neighbor discovery and summary replication in virtual time.

mod backpressure;
mod circuit_breaker;
mod cluster;
mod discovery;
mod joining;
mod mass_failure;
mod outages;
mod power_cut;
mod recovery;
mod scale;
mod summaries;
