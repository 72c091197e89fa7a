//! The hidden subcommands that run inside a node's process.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use kvmesh::Customization;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;

use crate::baselines::Baseline;
use crate::cluster::ClusterSettings;
use crate::files::read_text_file;

/// In the cluster's directory: the [`ClusterSettings`] as JSON.
pub(super) const SETTINGS_FILE_NAME: &str = "settings.json";
/// In the cluster's directory: exists once the history has ended.
pub(super) const HISTORY_END_FILE_NAME: &str = "history-ended";
const HISTORY_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct LaunchOptions {
    parent_pid: u32,
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

/// Replaces this process with a command that the kernel kills when the lab dies, even by SIGKILL.
/// A `pre_exec` hook would do the same, but needs a `fork`, which stalls the emulator's threads.
pub fn launch_command(options: LaunchOptions) -> Result<ExitCode> {
    set_pdeathsig(Signal::SIGKILL)?;
    ensure!(
        std::os::unix::process::parent_id() == options.parent_pid,
        "the parent process {} has exited",
        options.parent_pid
    );
    let error = Command::new(&options.command[0])
        .args(&options.command[1..])
        .exec();
    Err(error).with_context(|| format!("cannot execute {}", options.command[0].display()))
}

#[derive(Args)]
pub struct ServeOptions {
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    cluster_directory: PathBuf,
    #[arg(long)]
    node: usize,
}

/// Runs `kvmesh serve` with the policy's baseline injected.
pub fn serve_node(options: ServeOptions) -> Result<ExitCode> {
    let path = options.cluster_directory.join(SETTINGS_FILE_NAME);
    let settings: ClusterSettings = serde_json::from_str(&read_text_file(&path)?)?;
    let baseline = Baseline::new(&settings, options.node);
    let history_end_path = options.cluster_directory.join(HISTORY_END_FILE_NAME);
    let customization = Customization {
        configure_node: Some(Box::new({
            let baseline = baseline.clone();
            move |config, platform, _| baseline.configure_node(config, platform)
        })),
        on_start: Some(Box::new(move |node, platform| {
            baseline.start(node, platform);
            platform.spawn(async move {
                while !history_end_path.exists() {
                    tokio::time::sleep(HISTORY_POLL_INTERVAL).await;
                }
                baseline.end_history();
            });
        })),
    };
    let arguments: [OsString; 4] = [
        "kvmesh".into(),
        "serve".into(),
        "--config".into(),
        options.config.into(),
    ];
    Ok(kvmesh::run_main_from(arguments, customization))
}
