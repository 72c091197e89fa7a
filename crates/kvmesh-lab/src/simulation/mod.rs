//! A cluster of nodes in virtual time.
//!
//! The node, transport and cryptography run unchanged, but take no virtual time. Deliveries and
//! timers round up to 1 ms. Blocks are stored in compact form, but have their full size on the
//! links and in the budgets. Nodes share a cache of valid signatures, which changes no result.

mod client;
mod mesh_cache;
mod progress;
mod rollouts;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use kvmesh_core::trace::Event;
use kvmesh_engine::Engine;
use kvmesh_engine::stand_in::{self, StandInConfig};
use kvmesh_log::Key;
use kvmesh_net::mesh::{Credentials, Mesh, MeshConfig, Operator};
use kvmesh_net::neighbors::NeighborConfig;
use kvmesh_net::operator::{SlotWait, wait_for_slot};
use kvmesh_node::{Node, NodeConfig};
use kvmesh_platform::{Disk, Platform};
use kvmesh_sim::{ExternalDisk, PartPool, SimNetwork, Site};
use kvmesh_store::format::count_file_tokens;
use tokio::time::Instant;

use crate::baselines::Baseline;
use crate::cluster::{
    Answer, ChatRequest, Cluster, ClusterSettings, Formation, JOIN_NODE, ModelVariant,
    QUEUE_CAPACITY,
};
use crate::links::{
    TrafficCounters, convert_counters, convert_fault, create_link_config, get_packet_class,
};
use crate::workload::{LinkFault, ProfilePublication, Publication, RolloutEvent};
use client::{run_task, send_chat_request};

/// Boxes are installed one after another.
const INSTALLATION_INTERVAL: Duration = Duration::from_millis(250);
const JOIN_TIMEOUT: Duration = Duration::from_secs(3600);
/// For neighbor discovery, after every box knows every member.
const COMMISSIONING_PERIOD: Duration = Duration::from_secs(1200);

/// Replaces the engine of the node with the given index, at each start.
pub type EngineWrapper = Arc<dyn Fn(usize, Box<dyn Engine>) -> Box<dyn Engine> + Send + Sync>;

pub struct SimulatedCluster {
    settings: ClusterSettings,
    is_compact: bool,
    engine_wrapper: Option<EngineWrapper>,
    /// The nodes that form the mesh before the first event.
    founding_nodes: Vec<usize>,
    operator: Operator,
    site: Site,
    /// By node index. `None` while a node is stopped or starting.
    nodes: RefCell<Vec<Option<Node>>>,
    /// By node index: the events that were not taken yet.
    traces: RefCell<Vec<Vec<(Instant, Event)>>>,
    /// Those that were started during the history. `None` afterwards.
    waiting_baselines: RefCell<Option<Vec<Baseline>>>,
    formation: RefCell<Option<Formation>>,
}

impl SimulatedCluster {
    /// Enrols and starts all nodes, and resolves when the mesh has formed. Needs a single-threaded
    /// runtime with a paused clock. With `is_compact`, blocks are small in memory and on the
    /// simulated disks, but keep their full size on the links and in the budgets.
    pub async fn start(settings: &ClusterSettings, is_compact: bool) -> Result<Self> {
        Self::start_without(settings, is_compact, &[], None, None).await
    }

    /// Runs `simulate` in virtual time on a cluster as of `start`. An estate's zones run in
    /// parallel until the end of the history.
    pub fn run<T>(
        settings: &ClusterSettings,
        is_compact: bool,
        simulate: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let config = create_link_config(&settings.scenario);
        Site::run(config, settings.node_port, async |site| {
            let cluster = Self::on_site(site, settings, is_compact);
            cluster.form_meshes().await?;
            simulate(&cluster).await
        })
    }

    /// Like `start`, but `late_nodes` are only enrolled, and `unconfirmed_node` joins with the open
    /// invitation.
    pub async fn start_without(
        settings: &ClusterSettings,
        is_compact: bool,
        late_nodes: &[usize],
        unconfirmed_node: Option<usize>,
        engine_wrapper: Option<EngineWrapper>,
    ) -> Result<Self> {
        let mut cluster = Self::new(settings, is_compact);
        cluster.engine_wrapper = engine_wrapper;
        if late_nodes.is_empty() && unconfirmed_node.is_none() {
            cluster.form_meshes().await?;
        } else {
            cluster
                .founding_nodes
                .retain(|node| !late_nodes.contains(node));
            cluster.enrol_nodes(unconfirmed_node).await?;
            cluster.commission_nodes().await?;
        }
        Ok(cluster)
    }

    /// Enrols and commissions all nodes, or starts them on the disks of the mesh cache.
    async fn form_meshes(&self) -> Result<()> {
        let Some(directory) = std::env::var_os(mesh_cache::DIRECTORY_VARIABLE) else {
            self.enrol_nodes(None).await?;
            return self.commission_nodes().await;
        };
        let snapshot = mesh_cache::load_or_create_snapshot(directory.as_ref(), &self.settings)
            .with_context(|| {
                format!("{}={}", mesh_cache::DIRECTORY_VARIABLE, directory.display())
            })?;
        for (node, files) in snapshot.into_iter().enumerate() {
            for (path, content) in files {
                self.site
                    .get_network(node)
                    .get_disk(node)
                    .set_file(&path, content);
            }
        }
        // Started one by one, nodes would keep retrying the neighbors that have yet to start.
        self.start_founding_nodes(Duration::ZERO).await?;
        tokio::time::sleep(COMMISSIONING_PERIOD).await;
        Ok(())
    }

    fn new(settings: &ClusterSettings, is_compact: bool) -> Self {
        let site = Site::new(create_link_config(&settings.scenario), settings.node_port);
        Self::on_site(site, settings, is_compact)
    }

    fn on_site(site: Site, settings: &ClusterSettings, is_compact: bool) -> Self {
        let node_count = settings.scenario.node_count;
        let mac_config = settings.mac_config;
        let hwmp_config = settings.routing.get_hwmp_config();
        for first_node in site.list_first_nodes() {
            site.call_in_zone(first_node, move |network| {
                network.set_classifier(get_packet_class);
                network.access_model(|model| model.set_mac_config(mac_config));
                if let Some(config) = hwmp_config {
                    network.enable_path_discovery(config);
                }
                let pool = PartPool::default();
                (0..node_count).for_each(|node| network.get_disk(node).set_pool(pool.clone()));
            });
        }
        tokio::spawn(progress::report_progress(site.clone()));
        Self {
            settings: settings.clone(),
            is_compact,
            engine_wrapper: None,
            founding_nodes: (0..node_count).collect(),
            operator: settings.create_operator(),
            site,
            nodes: RefCell::new(vec![None; node_count]),
            traces: RefCell::new(vec![Vec::new(); node_count]),
            waiting_baselines: RefCell::new(Some(Vec::new())),
            formation: RefCell::default(),
        }
    }

    async fn enrol_nodes(&self, unconfirmed_node: Option<usize>) -> Result<()> {
        for node in 0..self.count_nodes() {
            let (settings, label) = (&self.settings, format!("flat {node}"));
            let credentials = if unconfirmed_node == Some(node) {
                let key_pair = settings.derive_node_key(node);
                Credentials::enrol(&settings.create_open_invitation(), key_pair, label)
            } else {
                settings.create_credentials(node, label)
            };
            // A disk is busy until a time on its zone's clock, which differs from the caller's.
            let save = move |network: SimNetwork| async move {
                credentials.save(&network.get_disk(node)).await
            };
            (self.site.run_in_zone(node, save)).await?;
        }
        Ok(())
    }

    /// Starts all nodes, closes the invitation once they know each other, and lets them choose their neighbors.
    async fn commission_nodes(&self) -> Result<()> {
        let joins = self.start_founding_nodes(INSTALLATION_INTERVAL).await?;
        *self.formation.borrow_mut() = (joins.len() == self.count_nodes()).then(|| Formation {
            joins,
            mean_airtime_s: self.get_traffic().compute_mean_airtime_s(),
        });
        try_join_all(
            self.settings
                .list_join_nodes()
                .map(|node| self.close_invitations(node)),
        )
        .await?;
        if self.settings.has_several_zones() {
            let (operator, zones) = (self.operator.clone(), self.settings.list_new_zones());
            let mesh = self.get_mesh(JOIN_NODE)?;
            let add_zones = async move { Ok(operator.add_zones(&mesh, &zones).await?) };
            (self.run_on_node(JOIN_NODE, add_zones).await).context("cannot add the zones")?;
        }
        tokio::time::sleep(COMMISSIONING_PERIOD).await;
        Ok(())
    }

    /// The zones form at the same time. Returns the nodes' [`Formation::joins`].
    async fn start_founding_nodes(&self, start_interval: Duration) -> Result<Vec<Range<Instant>>> {
        let start_mesh = async |nodes: &[usize]| {
            let mut start_times = Vec::new();
            for &node in nodes {
                start_times.push(Instant::now());
                let next_start = tokio::time::sleep(start_interval);
                self.start_node(node, ModelVariant::default()).await?;
                next_start.await;
            }
            let periods = start_times
                .into_iter()
                .zip(self.wait_until_joined(nodes).await?);
            anyhow::Ok(Vec::from_iter(periods.map(|(start, end)| start..end)))
        };
        let meshes = self
            .founding_nodes
            .chunk_by(|left, right| self.settings.get_zone_nodes(*left).contains(right));
        Ok(try_join_all(meshes.map(start_mesh)).await?.concat())
    }

    /// Also names the first quorum set, as `kvmesh invite --close` does.
    async fn close_invitations(&self, node: usize) -> Result<()> {
        for closure in self.settings.sign_invitation_closures(node)? {
            let mesh = self.get_mesh(node)?;
            let operator = self.operator.clone();
            let submit = async move {
                let confirmation = operator.submit_change(&mesh, &closure, None).await?;
                confirmation
                    .quorum_error
                    .map_or(Ok(()), |error| Err(error.into()))
            };
            self.run_on_node(node, submit)
                .await
                .context("cannot close the invitation")?;
        }
        Ok(())
    }

    /// Has all nodes, unless the cluster is from `run`.
    pub fn network(&self) -> &SimNetwork {
        self.site.get_network(0)
    }

    pub fn operator(&self) -> &Operator {
        &self.operator
    }

    pub fn settings(&self) -> &ClusterSettings {
        &self.settings
    }

    pub fn count_nodes(&self) -> usize {
        self.settings.scenario.node_count
    }

    pub fn get_mesh(&self, node: usize) -> Result<Mesh> {
        let mesh = self.get_node(node)?.mesh().cloned();
        mesh.with_context(|| format!("node {node} is not enrolled"))
    }

    pub fn get_node(&self, node: usize) -> Result<Node> {
        self.nodes.borrow()[node]
            .clone()
            .with_context(|| format!("node {node} is not running"))
    }

    /// Makes every running node write the state that it otherwise saves lazily.
    pub async fn flush_nodes(&self) {
        let flushes = (0..self.count_nodes()).filter_map(|index| {
            let node = self.get_node(index).ok()?;
            Some(
                self.site
                    .run_in_zone(index, |_| async move { node.flush().await }),
            )
        });
        futures::future::join_all(flushes).await;
    }

    /// Returns the time at which each of `nodes` knew all of them, to within a second.
    async fn wait_until_joined(&self, nodes: &[usize]) -> Result<Vec<Instant>> {
        let node_count = nodes.len();
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let mut join_times = vec![None; node_count];
        loop {
            let unjoined = (nodes.iter().zip(&mut join_times)).filter(|(_, time)| time.is_none());
            for (&index, join_time) in unjoined {
                let node = self.get_node(index)?;
                let member_count = node.mesh().map_or(0, |mesh| mesh.get_members().len());
                *join_time = (member_count >= node_count).then(Instant::now);
                ensure!(
                    join_time.is_some() || Instant::now() <= deadline,
                    "node {index} knows {member_count} of {node_count} members after {JOIN_TIMEOUT:?}"
                );
            }
            if let Some(join_times) = join_times.iter().copied().collect() {
                return Ok(join_times);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub async fn run_on_node<T: Send + 'static>(
        &self,
        node: usize,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let run = move |network| run_task(network, node, future);
        self.site.run_in_zone(node, run).await
    }
}

#[async_trait(?Send)]
impl Cluster for SimulatedCluster {
    async fn send_prompt(&self, node: usize, request: &ChatRequest) -> Result<Answer> {
        send_chat_request(&self.site, node, self.get_node(node)?, request).await
    }

    async fn publish_template(&self, publication: &Publication) -> Result<()> {
        let Publication { node, name, text } = publication.clone();
        let mesh = self.get_mesh(node)?;
        let operator = self.operator.clone();
        self.run_on_node(node, async move {
            Ok(operator.publish_template(&mesh, &name, &text).await?)
        })
        .await
    }

    async fn wait_for_slot(&self, node: usize, key: Key, blob: Bytes) -> Result<()> {
        let (mesh, operator) = (self.get_mesh(node)?, self.operator.clone());
        self.run_on_node(node, async move {
            let ticket = operator.request_ticket(&mesh, key, vec![blob]).await?;
            let sleep = |wait: SlotWait| tokio::time::sleep(wait.poll_interval);
            Ok(wait_for_slot(&mesh, ticket, sleep).await?)
        })
        .await
    }

    async fn publish_client_profile(&self, publication: &ProfilePublication) -> Result<()> {
        let ProfilePublication {
            node,
            name,
            profile,
        } = publication.clone();
        let mesh = self.get_mesh(node)?;
        let operator = self.operator.clone();
        self.run_on_node(node, async move {
            Ok(operator
                .edit_client_profile(&mesh, &name, Some(&profile.encode()))
                .await?)
        })
        .await
    }

    async fn start_rollout(&self, event: &RolloutEvent) -> Result<()> {
        rollouts::start_rollout(self, event).await
    }

    async fn wait_for_turn(&self, node: usize) -> Result<()> {
        rollouts::wait_for_turn(self, node).await
    }

    async fn report_switch(&self, node: usize, load_time: Duration) -> Result<()> {
        rollouts::report_switch(self, node, load_time).await
    }

    async fn stop_node(&self, node: usize, is_power_off: bool) -> Result<()> {
        let stopped_node = self.nodes.borrow_mut()[node].take();
        let stop = move |network: SimNetwork| async move {
            if is_power_off {
                network.power_off_node(node);
            } else {
                network.kill_node(node);
            }
            drop(stopped_node);
        };
        self.site.run_in_zone(node, stop).await;
        Ok(())
    }

    async fn start_node(&self, node: usize, variant: ModelVariant) -> Result<()> {
        let profile = self.settings.engine_profile.unwrap_or_default();
        let mut model = stand_in::load_model(StandInConfig {
            is_compact: self.is_compact,
            ..variant.to_stand_in_config().with_profile(profile)
        });
        let padding_bytes_per_token = model.info.padding_bytes_per_token;
        if let Some(wrap_engine) = &self.engine_wrapper {
            model.engine = wrap_engine(node, model.engine);
        }
        let mut config = NodeConfig {
            key_pair: self.settings.derive_node_key(node),
            policy: self.settings.node_policy,
            cache_budget_bytes: self.settings.scenario.get_cache_budget_bytes(),
            queue_capacity: QUEUE_CAPACITY,
            neighbors: NeighborConfig {
                neighbor_count: self.settings.neighbor_count,
                fixed_neighbors: None,
            },
            locator: None,
        };
        let join_addresses = self.settings.list_join_addresses(node);
        let baseline = Baseline::new(&self.settings, node);
        match &mut *self.waiting_baselines.borrow_mut() {
            Some(baselines) => baselines.push(baseline.clone()),
            None => baseline.end_history(),
        }
        let start = |platform: Platform| async move {
            let credentials = Credentials::load(&*platform.disk)
                .await?
                .context("the disk has no credentials")?;
            let mesh_config = MeshConfig {
                credentials,
                join_addresses,
                fingerprint: model.info.fingerprint,
            };
            let mesh = Mesh::start(&platform, mesh_config).await?;
            baseline.configure_node(&mut config, &platform);
            let running_node = Node::start(&platform, config, model, Some(mesh)).await;
            baseline.start(&running_node, &platform);
            Ok(running_node)
        };
        let start_process = move |network: SimNetwork| {
            let mut platform = network.start_node(node);
            if let Some(bytes_per_s) = profile.flash_read_bytes_per_s {
                platform.throttle_reads(bytes_per_s, move |path| {
                    count_file_tokens(path) * padding_bytes_per_token
                });
            }
            run_task(network, node, start(platform))
        };
        let running_node = self
            .site
            .run_in_zone(node, start_process)
            .await
            .with_context(|| format!("cannot start node {node}"))?;
        self.nodes.borrow_mut()[node] = Some(running_node);
        Ok(())
    }

    fn set_paused(&self, node: usize, is_paused: bool) -> Result<()> {
        self.site.call_in_zone(node, move |network| {
            if is_paused {
                network.pause_node(node);
            } else {
                network.resume_node(node);
            }
        });
        Ok(())
    }

    fn apply_link_fault(&self, fault: LinkFault, nodes: &[usize]) {
        for first_node in self.site.list_first_nodes() {
            let fault = convert_fault(fault, nodes);
            self.site
                .call_in_zone(first_node, move |network| network.apply_fault(&fault));
        }
    }

    fn get_disk(&self, node: usize) -> Arc<dyn Disk> {
        Arc::new(ExternalDisk(self.site.get_network(node).get_disk(node)))
    }

    fn get_traffic(&self) -> TrafficCounters {
        convert_counters(&self.site.get_counters())
    }

    fn take_trace_events(&self, node: usize) -> Result<Vec<(Instant, Event)>> {
        ensure!(
            !self.site.get_network(node).has_panicked(node),
            "a task of node {node} panicked"
        );
        let mut traces = self.traces.borrow_mut();
        for traced in self.site.take_events() {
            traces[traced.node].push((self.site.epoch() + traced.time, traced.event));
        }
        Ok(std::mem::take(&mut traces[node]))
    }

    fn get_formation(&self) -> Option<Formation> {
        self.formation.borrow().clone()
    }

    fn end_history(&self) {
        self.site.use_exact_cables();
        let baselines = self.waiting_baselines.take();
        baselines.iter().flatten().for_each(Baseline::end_history);
    }
}
