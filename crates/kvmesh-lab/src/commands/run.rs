//! `run` and `simulate`: replay a workload, check the promises and write the reports.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use kvmesh_platform::Disk;
use kvmesh_sim::{MacConfig, release_free_memory, run_simulation};
use tokio::time::Instant;

use super::outcome::to_exit_code;
use super::signals::StopSignals;
use super::{PolicyOptions, ProfileOptions, create_runtime};
use crate::cluster::{Cluster, ClusterSettings, wait_until_mesh_is_idle};
use crate::evidence::Evidence;
use crate::files::{create_directory, write_file};
use crate::links::Routing;
use crate::process::{EngineSettings, PortReservation, ProcessCluster, count_file_descriptors};
use crate::real_model::RealModel;
use crate::replay::Replay;
use crate::report::{RESULT_FILE_NAMES, Report, write_trace};
use crate::resources::{Requirements, check_resources};
use crate::simulation::SimulatedCluster;
use crate::workload::{EventKind, Workload, parse_workload};

const SIMULATED_NODE_MEMORY_BYTES: u64 = 2_000_000;
const PROCESS_MEMORY_BYTES: u64 = 12_000_000;
/// A compact block of 256 tokens occupies one page.
const COMPACT_FILE_BYTES_PER_TOKEN: u64 = 16;
const OUTPUT_BYTES: u64 = 100_000_000;

#[derive(Args)]
pub struct ReplayOptions {
    /// A JSON Lines file, such as those of `python3 -m bench workloads generate`
    workload: PathBuf,
    /// Receives workload.jsonl, prompts.jsonl, report.json and report.html
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    #[command(flatten)]
    policy_options: PolicyOptions,
    #[command(flatten)]
    profile_options: ProfileOptions,
    /// What it costs the radios to find routes
    #[arg(long, value_enum, default_value_t)]
    routing: Routing,
    /// Radios send a lost frame up to 7 times
    #[arg(long)]
    link_retries: bool,
    /// Radios send up to 4 ms of queued frames in one turn
    #[arg(long)]
    link_aggregation: bool,
    /// Also write trace.jsonl, with every node's events
    #[arg(long)]
    write_trace: bool,
}

#[derive(Args)]
pub struct RunOptions {
    #[command(flatten)]
    replay_options: ReplayOptions,
    /// Holds the nodes' data, in a subdirectory that is deleted at the end [default: the output directory]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// A GGUF model. The history then runs in real time too [default: the stand-in engine]
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// Store the stand-in's blocks in a few KB each, so that thousands of nodes fit. They keep their full size on the links, in flash reads and in the budgets
    #[arg(long, conflicts_with = "model")]
    compact_blocks: bool,
}

pub fn simulate_workload(options: ReplayOptions) -> Result<ExitCode> {
    let (workload, settings) = prepare_run(&options, kvmesh::config::DEFAULT_MESH_PORT)?;
    check_resources(&Requirements {
        directory: &options.output_directory,
        disk_bytes: OUTPUT_BYTES,
        memory_bytes: workload.scenario.node_count as u64 * SIMULATED_NODE_MEMORY_BYTES,
        file_descriptor_count: 16,
    })?;
    let replay = Replay::new(&workload, &settings);
    SimulatedCluster::run(&settings, true, async |cluster| {
        replay.replay_history(cluster).await?;
        replay.replay_measured(cluster, Instant::now()).await
    })?;
    let evidence = run_simulation(replay.finish())?;
    let report = Report::new(&workload, &settings, &evidence)?;
    finish_run(&options, &report, &evidence)
}

pub fn run_workload(options: RunOptions) -> Result<ExitCode> {
    let RunOptions {
        replay_options: options,
        data_directory,
        model: model_path,
        compact_blocks: is_compact,
    } = options;
    let port = PortReservation::new()?;
    let (mut workload, settings) = prepare_run(&options, port.get_port())?;
    let parent_directory = data_directory.as_ref().unwrap_or(&options.output_directory);
    create_directory(parent_directory)?;
    let node_count = workload.scenario.node_count as u64;
    let model = model_path.as_deref().map(RealModel::load).transpose()?;
    let model_memory_bytes = model.as_ref().map_or(0, |model| model.memory_bytes);
    check_resources(&Requirements {
        directory: parent_directory,
        disk_bytes: estimate_state_bytes(&workload, &settings, is_compact) + OUTPUT_BYTES,
        memory_bytes: node_count * (PROCESS_MEMORY_BYTES + model_memory_bytes),
        file_descriptor_count: count_file_descriptors(node_count),
    })?;
    if let Some(model) = &model {
        model.translate_workload(&mut workload)?;
    }

    let start_time = std::time::Instant::now();
    let log_progress =
        |message: &str| eprintln!("[{:4.0} s] {message}", start_time.elapsed().as_secs_f64());
    let replay = Replay::new(&workload, &settings);
    let simulated_disks = match model {
        Some(model) => {
            replay.set_real_model(model);
            None
        }
        None => {
            log_progress("replaying the history in virtual time");
            Some(simulate_history(&replay, &settings, is_compact)?)
        }
    };

    log_progress("writing the data directories");
    let runtime = create_runtime()?;
    let mut signals = runtime.block_on(async { StopSignals::new() })?;
    let directory = tempfile::Builder::new()
        .prefix("kvmesh-nodes-")
        .tempdir_in(parent_directory)?;
    let engine = EngineSettings {
        model_path: model_path.map(std::path::absolute).transpose()?,
        // As on a box with 512 MB.
        context_tokens: Some(kvmesh::config::MIN_DEFAULT_CONTEXT_TOKENS),
        is_compact,
        ..EngineSettings::default()
    };
    let cluster = ProcessCluster::new(&settings, engine, directory.path())?;
    let has_simulated_history = simulated_disks.is_some();
    for (node, disk) in simulated_disks.into_iter().flatten().enumerate() {
        run_simulation(cluster.move_files_from(node, &*disk))?;
        release_free_memory();
    }
    release_free_memory();

    let evidence = runtime.block_on(signals.fail_on_signal(async {
        log_progress("starting the processes");
        let mut history_end = Instant::now();
        if has_simulated_history {
            replay.resume_cluster(&cluster).await?;
            wait_until_mesh_is_idle(&cluster).await;
        } else {
            cluster.form_mesh(settings.scenario.node_count).await?;
            log_progress("replaying the history");
            replay.replay_history(&cluster).await?;
            history_end = Instant::now();
        }
        log_progress("settling, and then replaying the measured period");
        replay.replay_measured(&cluster, history_end).await?;
        log_progress("checking the promises");
        replay.finish().await
    }))?;
    let mut report = Report::new(&workload, &settings, &evidence)?;
    let outcome = cluster.get_outcome();
    report.is_simulated = false;
    report.node_peak_rss_mb = outcome.peak_rss_bytes as f64 / 1e6;
    report.emulator_lag = Some(outcome.lag_description);
    report.invalid_reason = report.invalid_reason.or(outcome.invalid_reason);
    finish_run(&options, &report, &evidence)
}

/// The simulator forms the mesh and replays the history. Processes continue on its nodes' disks.
fn simulate_history(
    replay: &Replay,
    settings: &ClusterSettings,
    is_compact: bool,
) -> Result<Vec<Arc<dyn Disk>>> {
    SimulatedCluster::run(settings, is_compact, async |cluster| {
        replay.replay_history(cluster).await?;
        cluster.flush_nodes().await;
        replay.suspend_cluster(cluster).await?;
        Ok((0..cluster.count_nodes())
            .map(|node| cluster.get_disk(node))
            .collect())
    })
}

/// Loads the workload and copies it to the output directory.
fn prepare_run(options: &ReplayOptions, node_port: u16) -> Result<(Workload, ClusterSettings)> {
    let path = options.workload.display();
    let content =
        std::fs::read(&options.workload).with_context(|| format!("cannot read {path}"))?;
    let workload = parse_workload(&content).with_context(|| format!("invalid workload {path}"))?;
    let mut settings = options
        .policy_options
        .create_settings(workload.scenario.clone(), node_port)?;
    settings.engine_profile = options.profile_options.load_profile()?;
    settings.routing = options.routing;
    settings.mac_config = MacConfig {
        has_retries: options.link_retries,
        has_aggregation: options.link_aggregation,
    };
    settings.validate()?;
    create_directory(&options.output_directory)?;
    // An earlier run's results must not pass for those of a run that fails.
    for name in RESULT_FILE_NAMES {
        let _ = std::fs::remove_file(options.output_directory.join(name));
    }
    write_file(&options.output_directory.join("workload.jsonl"), content)?;
    Ok((workload, settings))
}

fn finish_run(options: &ReplayOptions, report: &Report, evidence: &Evidence) -> Result<ExitCode> {
    report.write_files(evidence, &options.output_directory)?;
    if options.write_trace {
        write_trace(evidence, &options.output_directory.join("trace.jsonl"))?;
    }
    println!("{}", report.format_summary());
    if let Some(reason) = &report.invalid_reason {
        bail!("the run is invalid: {reason}");
    }
    Ok(to_exit_code(report.count_violations() == 0))
}

/// Estimates the state that all nodes have saved at the end, within the cache budget: that of their
/// own distinct system messages or, with replication, that of every node's.
fn estimate_state_bytes(workload: &Workload, settings: &ClusterSettings, is_compact: bool) -> u64 {
    let profile = settings.engine_profile.unwrap_or_default();
    let mut texts_by_node = vec![BTreeSet::new(); workload.scenario.node_count];
    for event in &workload.events {
        if let EventKind::Prompt(prompt) = &event.kind {
            texts_by_node[prompt.node].insert(&*prompt.system_text);
        }
    }
    let compute_bytes = |texts: &BTreeSet<&str>| {
        let token_count: usize = texts
            .iter()
            .map(|text| text.split_whitespace().count())
            .sum();
        let state_bytes = ((token_count * profile.state_bytes_per_token) as u64)
            .min(workload.scenario.get_cache_budget_bytes());
        if is_compact {
            state_bytes / profile.state_bytes_per_token as u64 * COMPACT_FILE_BYTES_PER_TOKEN
        } else {
            state_bytes
        }
    };
    if settings.node_policy.replicates {
        compute_bytes(&texts_by_node.iter().flatten().copied().collect())
            * texts_by_node.len() as u64
    } else {
        texts_by_node.iter().map(compute_bytes).sum()
    }
}
