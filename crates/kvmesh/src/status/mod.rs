//! The health of this box and of the building, for `status`, `doctor` and the dashboard.

pub mod building;
mod evidence;
pub mod grant;
pub mod local;
mod poller;
pub mod probe;
mod problems;
mod report;

pub use poller::{Poller, answer_status_requests};
pub use problems::{Problem, ProblemKind};
pub use report::{Reporter, count_reachable, list_neighbors};
