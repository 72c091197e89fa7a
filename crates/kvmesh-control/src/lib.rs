//! Decides what a box sends to replicate records, to whom and when. Nothing here performs I/O,
//! spawns a task or sleeps: `kvmesh-net` drives it. See journal/control-plane.md.

pub mod backoff;
pub mod freshness;
pub mod links;
pub mod peers;
pub mod protocol;
pub mod pull;
pub mod push;
pub mod reconcile;
