//! Decides which blocks this box computes, saves and evicts.

pub mod eviction;
pub mod pinning;
pub mod planner;
pub mod saver;
pub mod valuation;
mod write_plan;
