//! Decides which prompt or job uses the one engine.

pub mod jobs;
pub mod priority;
pub mod scheduler;
pub mod sequence;
pub mod work_queue;
