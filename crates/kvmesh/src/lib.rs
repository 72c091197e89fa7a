//! The box's program: command line, configuration, HTTP APIs and dashboard.

mod admin_messages;
pub mod answer;
mod api;
mod cli;
mod client;
mod clock;
mod commands;
pub mod config;
mod config_options;
pub mod data_directory;
mod home_directory;
mod http_server;
mod http_socket;
mod label;
mod model;
pub mod operator;
mod secret_file;
mod serve;
mod service_access;
mod shared_texts;
mod state_format;
mod status;
mod swap;
pub mod template_file;
mod terminal;
mod text_file;
mod tls;
mod viewer;
mod web_names;
mod wifi;

pub use api::{Shutdown, create_router, parse_recording};
pub use cli::{run_main, run_main_from};
pub use commands::config::apply_assignments;
pub use model::load_model;
pub use serve::Customization;
pub use status::grant::Grant;
