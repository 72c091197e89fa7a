//! Whole nodes on the calibrated stand-in, in virtual time. Every answer is compared with one that
//! was computed without a cache.

mod altered_messages;
mod attestation;
mod busy_boxes;
mod caching;
mod client_profiles;
mod distribution;
mod exhaustion;
mod fetching;
mod file_errors;
mod harness;
mod household;
mod interruptions;
mod large_cache;
mod link_limit;
mod preemption;
mod privacy;
mod replication;
mod serving;
mod shared_texts;
mod signature_deadline;
mod submission;
mod upgrade;
mod wrong_state;
