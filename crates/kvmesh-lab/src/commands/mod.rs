//! The command line.

mod calibrate;
mod demo;
mod fuzz;
mod outcome;
mod run;
mod signals;
mod soak;
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::builder::RangedU64ValueParser;
use clap::{Args, Parser, Subcommand};
use kvmesh_engine::EngineProfile;
use kvmesh_net::neighbors::NeighborConfig;
use tokio::runtime::{Builder, Runtime};

use crate::cluster::ClusterSettings;
use crate::policy::{LabPolicy, apply_overrides};
use crate::process::child;
use crate::workload::Scenario;

/// The run could not be made, or is invalid.
const ERROR_EXIT_CODE: u8 = 2;

/// Runs meshes of kvmesh nodes behind an emulated radio network.
#[derive(Parser)]
#[command(name = "kvmesh-lab", version)]
#[command(
    after_help = "Exit status: 0 on success, 1 if a promise was violated, 2 if the run could not be made or is invalid."
)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show one answer computed on one box, fetched on another and served locally
    Demo(up::MeshOptions),
    /// Start enrolled nodes, write cluster.json, and run until SIGINT or SIGTERM
    Up(up::UpOptions),
    /// Replay a workload on real processes in real time
    Run(run::RunOptions),
    /// Replay a workload on the same node code in virtual time
    Simulate(run::ReplayOptions),
    /// Measure a real model's state size and speed, and write a file for --engine-profile
    Calibrate(calibrate::CalibrateOptions),
    /// Simulate random workloads with random faults, and check every promise
    Fuzz(fuzz::FuzzOptions),
    /// Simulate days of use with faults, and check memory, flash writes, airtime and summaries
    Soak(soak::SoakOptions),
    #[command(hide = true)]
    Launch(child::LaunchOptions),
    #[command(hide = true)]
    Serve(child::ServeOptions),
}

#[derive(Args)]
struct PolicyOptions {
    /// The caching policy of all nodes
    #[arg(long, value_enum, default_value_t)]
    policy: LabPolicy,
    /// Override one switch of the policy, such as attests=false; may be repeated
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    overrides: Vec<String>,
    /// The number of neighbors, and so of summaries, that each node aims for
    #[arg(long, value_name = "COUNT", default_value_t = NeighborConfig::default().neighbor_count)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    neighbor_count: usize,
}

#[derive(Args)]
struct ProfileOptions {
    /// Charge the state size, engine times and flash reads of this output of `calibrate`
    #[arg(long, value_name = "FILE")]
    engine_profile: Option<PathBuf>,
}

impl ProfileOptions {
    fn load_profile(&self) -> Result<Option<EngineProfile>> {
        let path = self.engine_profile.as_deref();
        path.map(calibrate::load_profile).transpose()
    }
}

impl PolicyOptions {
    fn create_settings(&self, scenario: Scenario, node_port: u16) -> Result<ClusterSettings> {
        Ok(ClusterSettings {
            node_policy: apply_overrides(self.policy.to_node_policy(), &self.overrides)?,
            neighbor_count: self.neighbor_count,
            node_port,
            ..ClusterSettings::new(scenario, self.policy)
        })
    }
}

/// Runs the command that the process's arguments name.
pub fn run_main() -> ExitCode {
    let result = match CommandLine::parse().command {
        Command::Demo(options) => block_on(demo::run_demo(options)),
        Command::Up(options) => block_on(up::run_mesh(options)),
        Command::Run(options) => run::run_workload(options),
        Command::Simulate(options) => run::simulate_workload(options),
        Command::Calibrate(options) => block_on(calibrate::calibrate_engine(options)),
        Command::Fuzz(options) => fuzz::fuzz_seeds(options),
        Command::Soak(options) => soak::soak_mesh(options),
        Command::Launch(options) => child::launch_command(options),
        Command::Serve(options) => child::serve_node(options),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(ERROR_EXIT_CODE)
    })
}

fn create_runtime() -> Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    Ok(builder.enable_all().max_blocking_threads(8).build()?)
}

fn block_on<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    create_runtime()?.block_on(task)
}
