//! The health of this box and of the building, for `status`, `doctor` and the dashboard.

pub mod building;
pub mod grant;
pub mod local;
mod poller;
mod problems;
mod report;

pub use poller::{Poller, answer_status_requests};
pub use problems::Problem;
pub use report::Reporter;
