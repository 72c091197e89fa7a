//! The health of this box and of the building, for `status`, `doctor` and the dashboard.

pub mod building;
mod evidence;
pub mod failures;
pub mod grant;
mod inventory;
pub mod local;
mod poller;
pub mod probe;
mod problems;
mod protocol;
mod quorum;
mod report;
pub mod rollouts;
pub mod site;
pub mod waits;

use poller::Poller;
pub use problems::{Problem, ProblemKind};
pub use protocol::answer_status_requests;
pub use report::{Reporter, count_reachable, list_neighbors};
