//! `up`: a mesh of processes to try by hand or from scripts.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use kvmesh_engine::stand_in::CALIBRATED_PREFILL_TOKENS_PER_S;
use serde_json::json;

use super::signals::StopSignals;
use super::{PolicyOptions, ProfileOptions};
use crate::cluster::Cluster;
use crate::files::{create_directory, write_file};
use crate::process::{EngineSettings, PortReservation, ProcessCluster, count_file_descriptors};
use crate::resources::{Requirements, check_resources};
use crate::workload::{Scenario, Topology};

/// How soon a node that someone else killed stops being a zombie.
const REAP_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct UpOptions {
    /// The number of nodes
    #[arg(long = "nodes", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    node_count: u16,
    /// Receives cluster.json and the nodes' directories
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    #[command(flatten)]
    mesh_options: MeshOptions,
}

#[derive(Args)]
pub struct MeshOptions {
    #[command(flatten)]
    policy_options: PolicyOptions,
    #[command(flatten)]
    profile_options: ProfileOptions,
    /// A GGUF model [default: the stand-in engine]
    #[arg(long, value_name = "FILE")]
    pub(super) model: Option<PathBuf>,
    /// The model's context [default: that of a box with this machine's memory]
    #[arg(long, value_name = "COUNT", requires = "model")]
    context_tokens: Option<usize>,
    /// The rate of every link
    #[arg(long, value_name = "RATE", default_value_t = 8.0, value_parser = parse_positive_number)]
    pub(super) link_mbps: f64,
    /// The prefill rate of the stand-in, or an upper limit for a model [default: 43 for the stand-in and in the demo]
    #[arg(long, value_name = "RATE", value_parser = parse_positive_number)]
    prefill_tokens_per_s: Option<f64>,
    /// Compute at full speed
    #[arg(long, conflicts_with_all = ["prefill_tokens_per_s", "engine_profile"])]
    no_compute_delay: bool,
    /// Each node's cache budget
    #[arg(long, value_name = "MB", default_value_t = 1000.0, value_parser = parse_positive_number)]
    flash_mb: f64,
}

impl MeshOptions {
    /// Returns the limit, unless an option has already selected a rate.
    pub(super) fn limit_model_to_reference_rate(&mut self) -> Option<f64> {
        if self.model.is_none() || self.no_compute_delay || self.prefill_tokens_per_s.is_some() {
            return None;
        }
        self.prefill_tokens_per_s = Some(CALIBRATED_PREFILL_TOKENS_PER_S);
        self.prefill_tokens_per_s
    }
}

fn parse_positive_number(text: &str) -> Result<f64> {
    let value: f64 = text.parse()?;
    ensure!(
        (0.01..=1e9).contains(&value),
        "expected a number from 0.01 to 1e9"
    );
    Ok(value)
}

pub async fn run_mesh(options: UpOptions) -> Result<ExitCode> {
    let mut signals = StopSignals::new()?;
    let output_directory = std::path::absolute(&options.output_directory)?;
    create_directory(&output_directory)?;
    // Scripts wait for this file, so an earlier mesh's must not remain.
    let cluster_path = output_directory.join("cluster.json");
    let _ = std::fs::remove_file(&cluster_path);
    let serve_mesh = async {
        // New identities need empty data directories.
        let directory = tempfile::Builder::new()
            .prefix("nodes-")
            .tempdir_in(&output_directory)?
            .keep();
        let node_count = options.node_count.into();
        let (cluster, _port) =
            start_mesh(&options.mesh_options, node_count, node_count, &directory).await?;
        let nodes = (0..node_count).map(|node| cluster.describe_node(node));
        let description = json!({
            "nodes": nodes.collect::<Result<Vec<_>>>()?,
            "operator_key": cluster.write_operator_key()?,
        });
        let temporary_path = cluster_path.with_extension("tmp");
        write_file(&temporary_path, format!("{description:#}\n"))?;
        std::fs::rename(&temporary_path, &cluster_path)?;
        eprintln!(
            "{} nodes are ready; see {}. Stop them with Ctrl-C.",
            options.node_count,
            cluster_path.display()
        );
        loop {
            tokio::time::sleep(REAP_INTERVAL).await;
            cluster.reap_exited_processes();
        }
    };
    signals
        .run_until_signal(serve_mesh)
        .await
        .unwrap_or(Ok(ExitCode::SUCCESS))
}

/// Enrols `node_count` nodes on lossless direct links, starts the first `started_count`, and waits
/// until those are neighbors.
pub async fn start_mesh(
    options: &MeshOptions,
    node_count: usize,
    started_count: usize,
    directory: &Path,
) -> Result<(ProcessCluster, PortReservation)> {
    let scenario = Scenario {
        name: "up".into(),
        node_count,
        topology: Topology::Flat,
        zone_size: None,
        link_mbps: [options.link_mbps; 2],
        loss: 0.0,
        flash_mb: options.flash_mb,
        duration_s: 0.0,
        seed: rand::random(),
    };
    let model_path = options.model.as_ref().map(|path| {
        path.canonicalize()
            .with_context(|| format!("cannot open --model {}", path.display()))
    });
    let engine = EngineSettings {
        model_path: model_path.transpose()?,
        context_tokens: options.context_tokens,
        prefill_tokens_per_s: options.prefill_tokens_per_s,
        has_no_delay: options.no_compute_delay,
        is_compact: false,
    };
    check_resources(&Requirements {
        directory,
        disk_bytes: 0,
        memory_bytes: 0,
        file_descriptor_count: count_file_descriptors(node_count as u64),
    })?;
    let port = PortReservation::new()?;
    let mut settings = options
        .policy_options
        .create_settings(scenario, port.get_port())?;
    settings.engine_profile = options.profile_options.load_profile()?;
    let cluster = ProcessCluster::new(&settings, engine, directory)?;
    cluster.form_mesh(started_count).await?;
    cluster.end_history();
    Ok((cluster, port))
}
