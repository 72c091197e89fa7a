//! The command line.

mod demo;
mod fuzz;
mod run;
mod soak;
mod up;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::RangedU64ValueParser;
use clap::{Args, Parser, Subcommand};
use kvmesh_net::neighbors::NeighborConfig;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, ClusterSettings};
use crate::policy::{LabPolicy, apply_overrides};
use crate::process::child;
use crate::workload::Scenario;

const VIOLATION_EXIT_CODE: u8 = 1;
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
    /// Override one switch of the policy, such as audits=false; may be repeated
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    overrides: Vec<String>,
    /// The number of neighbors, and so of summaries, that each node aims for
    #[arg(long, value_name = "COUNT", default_value_t = NeighborConfig::default().neighbor_count)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    neighbor_count: usize,
}

impl PolicyOptions {
    fn create_settings(&self, scenario: Scenario, node_port: u16) -> Result<ClusterSettings> {
        Ok(ClusterSettings {
            scenario,
            policy: self.policy,
            node_policy: apply_overrides(self.policy.to_node_policy(), &self.overrides)?,
            neighbor_count: self.neighbor_count,
            node_port,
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

/// Catches SIGINT and SIGTERM from its creation on, so that destructors can clean up.
struct StopSignals([Signal; 2]);

impl StopSignals {
    fn new() -> Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        ]))
    }

    /// Returns `None` if a signal arrives before `task` has finished.
    async fn run_until_signal<T>(&mut self, task: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            biased;
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
            output = task => Some(output),
        }
    }

    async fn fail_on_signal<T>(&mut self, task: impl Future<Output = Result<T>>) -> Result<T> {
        self.run_until_signal(task)
            .await
            .context("interrupted by a signal")?
    }
}

/// Waits, for at most 3 minutes, until the control traffic of starting nodes has subsided.
async fn wait_until_mesh_is_idle(cluster: &dyn Cluster) {
    const WINDOW: Duration = Duration::from_secs(3);
    const TIMEOUT: Duration = Duration::from_secs(180);
    /// At most one packet per this many nodes in a window counts as idle.
    const NODES_PER_PACKET: u64 = 10;

    let start_time = Instant::now();
    while start_time.elapsed() < TIMEOUT {
        let before = cluster.get_traffic();
        sleep(WINDOW).await;
        let packet_count = cluster.get_traffic().control_packets - before.control_packets;
        if packet_count * NODES_PER_PACKET <= before.nodes.len() as u64 {
            return;
        }
    }
}
