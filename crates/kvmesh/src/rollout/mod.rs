//! A box's side of a rollout. The [`Driver`] waits for the box's turn, the process then replaces
//! itself, and [`Startup`] tries the target. Both do their I/O through the traits of [`host`], so
//! that a test can run them on random histories. See journal/rollouts.md.

mod candidates;
mod driver;
mod fallback;
pub mod health_check;
#[cfg(test)]
mod histories;
mod host;
mod model_files;
mod named_templates;
mod node_host;
mod os_machine;
mod preparation;
mod published_prompt;
pub mod settings;
mod startup;
mod state;
pub mod status;

pub use driver::Driver;
pub use node_host::{NodeHost, wait_for_switch};
pub use os_machine::{OsMachine, refuse_prompts};
pub use startup::{SWITCH_VARIABLE, Startup, Switch};
pub use state::load_effective_config;
