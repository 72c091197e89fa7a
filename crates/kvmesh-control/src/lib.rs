//! Decides what a box sends to replicate records, to whom and when, and estimates the delay and loss
//! that pace it. Nothing here performs I/O, spawns a task or sleeps: `kvmesh-net` drives it.
//! See journal/control-plane.md.

pub mod backoff;
pub mod links;
pub mod peers;
pub mod protocol;
pub mod queueing_delay;
pub mod reconcile;
pub mod record_sync;
pub mod retry_factor;
