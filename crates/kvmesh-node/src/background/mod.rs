//! Work that no prompt waits for, and its budgets.

pub mod budgets;
pub mod maintenance;
pub mod runner;
mod scrubber;
pub mod task_set;
