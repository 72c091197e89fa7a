//! A box's side of a rollout. The [`Driver`] waits for the box's turn, the process then replaces
//! itself, and [`Startup`] tries the target. See journal/rollouts.md.

mod driver;
mod fallback;
pub mod health_check;
mod model_files;
mod named_templates;
mod published_prompt;
pub mod settings;
mod startup;
mod state;
pub mod status;

pub use driver::Driver;
pub use startup::{SWITCH_VARIABLE, Startup, Switch};
pub use state::load_effective_config;
