//! The command line.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::{Args, Parser, Subcommand};

use crate::commands::{ask, dashboard, reset, status};
use crate::config::{Config, DEFAULT_CONFIG_PATH};
use crate::operator;
use crate::serve::{Customization, ServeOptions, run_server};

/// File I/O is the only blocking work, and an SD card gains nothing from more parallelism.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;

/// Serves a language model, and shares the state of common prompts with neighboring boxes.
#[derive(Parser)]
#[command(name = "kvmesh", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run this box until SIGINT or SIGTERM
    Serve(ServeOptions),
    /// Ask this box a question
    Ask(ask::AskOptions),
    /// Show what this box has cached and saved, or the state of the building
    Status(status::StatusOptions),
    /// Check neighbors, link rates, fingerprints and flash; exits with 1 if it finds a problem
    Doctor(status::DoctorOptions),
    /// Print a link to the dashboard; with the operator's key, the building view includes usage
    Dashboard(dashboard::DashboardOptions),
    /// Erase the cache and all other traces of use from a stopped box, as at a move-out
    Reset(reset::ResetOptions),
    #[command(flatten)]
    Operator(operator::Command),
}

/// Selects the box that a command applies to.
#[derive(Args, Clone, Debug)]
pub struct ConfigOptions {
    /// The configuration file [default: /etc/kvmesh/kvmesh.toml, if it exists]
    #[arg(long, env = "KVMESH_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Where the box keeps its identity and its cache [default: ~/.local/share/kvmesh]
    #[arg(long, env = "KVMESH_DATA_DIRECTORY", value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
}

impl ConfigOptions {
    pub fn load_config(&self) -> anyhow::Result<Config> {
        let default_path = Some(Path::new(DEFAULT_CONFIG_PATH)).filter(|path| path.exists());
        let mut config = match self.config.as_deref().or(default_path) {
            Some(path) => Config::load(path)?,
            None => Config::default(),
        };
        if let Some(data_directory) = &self.data_directory {
            config.data_directory.clone_from(data_directory);
        }
        Ok(config)
    }
}

/// Runs the command that the process's arguments name.
pub fn run_main(customization: Customization) -> ExitCode {
    run_main_from(std::env::args_os(), customization)
}

/// Like [`run_main`]. The first of `arguments` is the program's name.
pub fn run_main_from(
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
    customization: Customization,
) -> ExitCode {
    let command = CommandLine::parse_from(arguments).command;
    let result = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .build()
        .map_err(anyhow::Error::from)
        .and_then(|runtime| runtime.block_on(run_command(command, customization)));
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

async fn run_command(command: Command, customization: Customization) -> anyhow::Result<()> {
    match command {
        Command::Serve(options) => run_server(options, customization).await,
        Command::Ask(options) => ask::ask_question(options),
        Command::Status(options) => status::print_status(options),
        Command::Doctor(options) => status::diagnose_box(options),
        Command::Dashboard(options) => dashboard::print_link(options),
        Command::Reset(options) => reset::reset_box(options),
        Command::Operator(command) => operator::run_command(command).await,
    }
}
