//! The box's program: command line, configuration, HTTP APIs and dashboard.

mod answer;
mod api;
mod cli;
pub mod config;
pub mod data_directory;
mod serve;

pub use cli::{run_main, run_main_from};
pub use serve::Customization;
