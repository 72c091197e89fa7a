//! A cluster of `kvmesh serve` processes behind the mesh emulator.

pub mod child;
mod client;
mod node;
mod port;

use std::cell::RefCell;
use std::fs::DirBuilder;
use std::net::Ipv4Addr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use kvmesh::config::{Config, StandInSettings};
use kvmesh_core::trace::Event;
use kvmesh_log::Key;
use kvmesh_net::mesh::Operator;
use kvmesh_platform::Disk;
use kvmesh_platform::os::OsDisk;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use self::child::{HISTORY_END_FILE_NAME, SETTINGS_FILE_NAME};
use self::node::NodeProcess;
pub use self::port::PortReservation;
use crate::cluster::{
    Answer, CACHE_DIRECTORIES, ChatRequest, Cluster, ClusterSettings, IDENTITY_DIRECTORIES,
    JOIN_NODE, ModelVariant, QUEUE_CAPACITY, wait_until_mesh_is_idle,
};
use crate::files::write_file;
use crate::links::TrafficCounters;
use crate::policy::LabPolicy;
use crate::relay::Relay;
use crate::workload::{LinkFault, ProfilePublication, Publication};

/// A node of a larger mesh is ready with this many neighbors. Its discovery continues.
const MIN_NEIGHBOR_COUNT: usize = 8;
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(600);
const DISCOVERY_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The default is the calibrated stand-in engine.
#[derive(Default)]
pub struct EngineSettings {
    pub model_path: Option<PathBuf>,
    /// Of a real model. `None` is the product's default.
    pub context_tokens: Option<usize>,
    pub prefill_tokens_per_s: Option<f64>,
    pub has_no_delay: bool,
    /// Of the stand-in, as in [`kvmesh_engine::stand_in::StandInConfig`].
    pub is_compact: bool,
}

/// What only a run of processes can report.
#[derive(Clone, Default)]
pub struct ProcessOutcome {
    pub peak_rss_bytes: u64,
    pub lag_description: String,
    pub invalid_reason: Option<String>,
}

/// Dropping it kills all its processes.
pub struct ProcessCluster {
    settings: ClusterSettings,
    engine: EngineSettings,
    directory: PathBuf,
    nodes: Vec<NodeProcess>,
    operator: Operator,
    relay: Relay,
    client: reqwest::Client,
    outcome: RefCell<ProcessOutcome>,
}

/// The number of file descriptors that a [`ProcessCluster`] of `node_count` nodes opens with two
/// requests to each node at once. A process takes none.
pub fn count_file_descriptors(node_count: u64) -> u64 {
    2 * node_count + 64
}

impl ProcessCluster {
    /// Starts the emulator. The nodes are stopped, and their data directories are empty.
    pub fn new(
        settings: &ClusterSettings,
        engine: EngineSettings,
        directory: &Path,
    ) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        write_file(
            &directory.join(SETTINGS_FILE_NAME),
            serde_json::to_vec(settings)?,
        )?;
        let create_node = |node: usize| NodeProcess::new(directory.join(node.to_string()));
        Ok(Self {
            settings: settings.clone(),
            operator: settings.create_operator(),
            engine,
            nodes: (0..settings.scenario.node_count)
                .map(create_node)
                .collect::<Result<_>>()?,
            directory,
            relay: Relay::start(settings)?,
            client: client::create_client()?,
            outcome: RefCell::default(),
        })
    }

    /// Enrols all nodes, starts the first `started_count`, and waits until those are neighbors.
    pub async fn form_mesh(&self, started_count: usize) -> Result<()> {
        for node in 0..self.nodes.len() {
            let credentials = (self.settings).create_credentials(node, format!("node-{node}"));
            credentials.save(&*self.get_disk(node)).await?;
        }
        let (join_nodes, other_nodes): (Vec<_>, Vec<_>) = (0..started_count).partition(|node| {
            self.settings
                .list_gateways(*node)
                .any(|gateway| gateway == *node)
        });
        for nodes in [join_nodes, other_nodes] {
            try_join_all(
                nodes
                    .into_iter()
                    .map(|node| self.start_node(node, ModelVariant::default())),
            )
            .await?;
        }
        if self.settings.node_policy.uses_peers {
            self.wait_until_nodes_have_neighbors(started_count).await?;
        }
        self.close_invitations().await?;
        wait_until_mesh_is_idle(self).await;
        Ok(())
    }

    /// Also joins the zones. Requires the gateways to be running.
    async fn close_invitations(&self) -> Result<()> {
        let operator = &self.operator;
        for node in self.settings.list_join_nodes() {
            let url = self.nodes[node].get_url();
            for closure in self.settings.sign_invitation_closures(node)? {
                kvmesh::operator::apply_change(&url, operator, closure).await?;
            }
        }
        if self.settings.has_several_zones() {
            let (url, zones) = (
                self.nodes[JOIN_NODE].get_url(),
                self.settings.list_new_zones(),
            );
            kvmesh::operator::add_zones(&url, operator, zones).await?;
        }
        Ok(())
    }

    /// Moves a simulated node's files into the node's data directory.
    pub async fn move_files_from(&self, node: usize, source: &dyn Disk) -> Result<()> {
        let data_directory = self.nodes[node].get_data_directory();
        let directories = IDENTITY_DIRECTORIES.into_iter().chain(CACHE_DIRECTORIES);
        for directory in directories.chain([kvmesh_store::KEY_DIRECTORY]) {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(data_directory.join(directory))?;
            for entry in source.list(directory).await? {
                let path = format!("{directory}/{}", entry.name);
                write_file(&data_directory.join(&path), source.read(&path).await?)?;
                source.remove(&path).await?;
            }
            source.sync_directory(directory).await?;
        }
        Ok(())
    }

    /// Expects that exactly the first `node_count` nodes are running.
    pub async fn wait_until_nodes_have_neighbors(&self, node_count: usize) -> Result<()> {
        let max_expected_count = match self.settings.policy {
            LabPolicy::Central => 0,
            _ => MIN_NEIGHBOR_COUNT.min(self.settings.neighbor_count),
        };
        let start_time = Instant::now();
        for (node, process) in self.nodes[..node_count].iter().enumerate() {
            let zone = self.settings.get_zone_nodes(node);
            let expected_count = max_expected_count.min(zone.end.min(node_count) - zone.start - 1);
            while client::count_reachable_neighbors(&self.client, &process.get_url()).await?
                < expected_count
            {
                ensure!(
                    start_time.elapsed() < DISCOVERY_TIMEOUT,
                    "node {node} did not find {expected_count} neighbors within {DISCOVERY_TIMEOUT:?}"
                );
                sleep(DISCOVERY_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns the node's entry in `cluster.json`.
    pub fn describe_node(&self, node: usize) -> Result<Value> {
        let process = &self.nodes[node];
        Ok(json!({
            "index": node,
            "url": process.get_url(),
            "pid": process.get_pid(),
            "data_directory": process.get_data_directory(),
            "command": self.get_command(node)?,
        }))
    }

    /// Writes the key that the operator's commands need, and returns its path.
    pub fn write_operator_key(&self) -> Result<PathBuf> {
        let path = self.directory.join("operator.key");
        kvmesh::operator::write_key_file(&path, &self.settings.derive_operator_seed())?;
        Ok(path)
    }

    pub fn reap_exited_processes(&self) {
        for process in &self.nodes {
            process.reap();
        }
    }

    /// Complete once all nodes have been stopped.
    pub fn get_outcome(&self) -> ProcessOutcome {
        ProcessOutcome {
            peak_rss_bytes: self
                .nodes
                .iter()
                .map(NodeProcess::get_peak_rss_bytes)
                .max()
                .unwrap_or(0),
            ..self.outcome.borrow().clone()
        }
    }

    /// Prefers the box's own binary, beside the lab's. The lab's binary contains the same `serve`.
    fn get_command(&self, node: usize) -> Result<Vec<String>> {
        let format_path = |path: &Path| path.display().to_string();
        let lab_path = std::env::current_exe()?;
        let box_path = lab_path.with_file_name("kvmesh");
        let config_path = format_path(&self.nodes[node].get_config_path());
        let mut command = vec![
            format_path(&box_path),
            "serve".into(),
            "--config".into(),
            config_path,
        ];
        if self.settings.policy.is_injected() || !box_path.exists() {
            command[0] = format_path(&lab_path);
            command.extend([
                "--cluster-directory".into(),
                format_path(&self.directory),
                "--node".into(),
                node.to_string(),
            ]);
        }
        Ok(command)
    }

    fn create_config(&self, node: usize, variant: ModelVariant) -> Config {
        let mut config = Config {
            data_directory: self.nodes[node].get_data_directory(),
            ..Config::default()
        };
        config.cache.budget_bytes = self.settings.scenario.get_cache_budget_bytes();
        config.http.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
        config.http.queue_capacity = QUEUE_CAPACITY;
        config.mesh.listen_address = self.settings.get_node_address(node);
        config.mesh.join_addresses = self.settings.list_join_addresses(node);
        config.mesh.neighbor_count = self.settings.neighbor_count;
        config.lab.policy = Some(self.settings.node_policy);
        config.lab.engine_profile = self.settings.engine_profile;
        config.lab.relay_port = Some(self.relay.port());
        config.lab.trace_file = Some(self.nodes[node].get_trace_path());
        let EngineSettings {
            model_path,
            context_tokens,
            prefill_tokens_per_s,
            has_no_delay,
            is_compact,
        } = &self.engine;
        if model_path.is_some() {
            config.model.path.clone_from(model_path);
            config.model.context_tokens = *context_tokens;
            // The nodes share this machine's CPUs, and idle ggml threads spin.
            config.model.thread_count = Some(1);
            config.lab.throttle_tokens_per_s = *prefill_tokens_per_s;
        } else {
            let no_delay = has_no_delay.then_some(0.0);
            config.lab.stand_in = Some(StandInSettings {
                model_version: Some(variant.model_version),
                tokenizer_version: Some(variant.tokenizer_version),
                prefill_tokens_per_s: no_delay.or(*prefill_tokens_per_s),
                decode_time_s: no_delay,
                is_compact: *is_compact,
            });
        }
        config.mark_settings_as_presets();
        config
    }

    fn invalidate_run(&self, reason: String) {
        self.outcome
            .borrow_mut()
            .invalid_reason
            .get_or_insert(reason);
    }
}

#[async_trait(?Send)]
impl Cluster for ProcessCluster {
    async fn send_prompt(&self, node: usize, request: &ChatRequest) -> Result<Answer> {
        client::send_chat_request(&self.client, &self.nodes[node].get_url(), request).await
    }

    async fn publish_template(&self, publication: &Publication) -> Result<()> {
        let url = self.nodes[publication.node].get_url();
        let Publication { name, text, .. } = publication;
        kvmesh::operator::publish_template(&url, &self.operator, name, text).await
    }

    async fn wait_for_slot(&self, node: usize, key: Key, blob: Bytes) -> Result<()> {
        let url = self.nodes[node].get_url();
        kvmesh::operator::wait_for_publication_slot(&url, &self.operator, key, blob).await
    }

    async fn publish_client_profile(&self, publication: &ProfilePublication) -> Result<()> {
        let url = self.nodes[publication.node].get_url();
        let ProfilePublication { name, profile, .. } = publication;
        let operator = &self.operator;
        kvmesh::operator::publish_client_profile(&url, operator, name, profile.encode()).await
    }

    async fn stop_node(&self, node: usize, is_power_off: bool) -> Result<()> {
        if is_power_off {
            self.relay.set_radio_power(node, false);
        }
        if let Some(description) = self.nodes[node].stop().await? {
            self.invalidate_run(format!("node {node} ended by itself with {description}"));
        }
        Ok(())
    }

    async fn start_node(&self, node: usize, variant: ModelVariant) -> Result<()> {
        let process = &self.nodes[node];
        write_file(
            &process.get_config_path(),
            self.create_config(node, variant).to_toml()?,
        )?;
        self.relay.set_radio_power(node, true);
        process
            .start(&self.get_command(node)?)
            .await
            .with_context(|| format!("cannot start node {node}"))
    }

    fn set_paused(&self, node: usize, is_paused: bool) -> Result<()> {
        self.nodes[node].send_signal(if is_paused {
            Signal::SIGSTOP
        } else {
            Signal::SIGCONT
        })
    }

    fn apply_link_fault(&self, fault: LinkFault, nodes: &[usize]) {
        self.relay.apply_link_fault(fault, nodes);
    }

    fn get_disk(&self, node: usize) -> Arc<dyn Disk> {
        Arc::new(OsDisk::new(self.nodes[node].get_data_directory()))
    }

    fn get_traffic(&self) -> TrafficCounters {
        self.relay.get_traffic()
    }

    fn take_trace_events(&self, node: usize) -> Result<Vec<(Instant, Event)>> {
        let events = self.nodes[node].take_trace_events()?;
        #[expect(clippy::disallowed_methods, reason = "traces have wall-clock times")]
        let (now, system_now) = (Instant::now(), SystemTime::now());
        let convert_time = |(time, event)| {
            (
                now - system_now.duration_since(time).unwrap_or_default(),
                event,
            )
        };
        Ok(events.into_iter().map(convert_time).collect())
    }

    fn end_history(&self) {
        if let Err(error) = write_file(&self.directory.join(HISTORY_END_FILE_NAME), "") {
            self.invalidate_run(format!("{error:#}"));
        }
    }

    fn begin_measurement(&self) {
        // Discards the lag of the start, when all nodes verify their blocks at once.
        let _ = self.relay.check_lag();
    }

    fn end_measurement(&self) {
        self.outcome.borrow_mut().lag_description = self.relay.describe_lag();
        if let Err(error) = self.relay.check_lag() {
            self.invalidate_run(format!("{error:#}"));
        }
    }
}
