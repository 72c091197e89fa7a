//! What a prompt fetches from whom, and what that is worth. See journal/fetch-cost-model.md.

mod cost;
mod lookup;
mod plan;
#[cfg(test)]
mod tests;

pub use cost::{Contention, CostModel, Progress};
pub use lookup::{Lookup, MAX_CONTACT_COUNT};
pub use plan::{Failure, Plan, Transfer};
