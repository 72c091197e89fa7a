//! What the replay needs from a set of nodes, whether they are processes or simulated.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_clients::Recording;
use kvmesh_core::identity::KeyPair;
use kvmesh_core::trace::Event;
use kvmesh_engine::stand_in::StandInConfig;
use kvmesh_engine::{EngineProfile, Message, Prompt, Role};
use kvmesh_log::Key;
use kvmesh_log::ZoneId;
use kvmesh_log::zones::MAX_ZONE_COUNT;
use kvmesh_net::mesh::{
    Credentials, Invitation, MAX_BOXES_PER_OPEN_INVITATION, MAX_MEMBER_COUNT, Operator,
};
use kvmesh_net::neighbors::NeighborConfig;
use kvmesh_net::operator::NewZone;
use kvmesh_node::{Policy, TokenSources};
use kvmesh_platform::Disk;
use kvmesh_sim::{MacConfig, list_gateway_nodes};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::links::{Routing, TrafficCounters, create_link_config};
use crate::policy::LabPolicy;
use crate::workload::{LinkFault, ProfilePublication, Publication, RolloutEvent, Scenario};

/// Requests that may wait at a node. Arrivals are open-loop, so the lab must not be refused.
pub const QUEUE_CAPACITY: usize = 256;
/// Leaves an invitation some room.
const NODES_PER_INVITATION: usize = MAX_BOXES_PER_OPEN_INVITATION - 100;
/// The node whose address the nodes of the first zone join through.
pub const JOIN_NODE: usize = 0;
/// The subdirectories of a data directory that survive a `wipe`.
pub const IDENTITY_DIRECTORIES: [&str; 2] = ["identity", "records"];
/// The subdirectories that a `wipe` empties.
pub const CACHE_DIRECTORIES: [&str; 3] = [
    kvmesh_store::BLOCK_DIRECTORY,
    kvmesh_node::TEMPLATE_DIRECTORY,
    "state",
];

/// Identities and addresses derive from these settings alone, so that processes can continue on the
/// data directories of a simulated history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub scenario: Scenario,
    pub policy: LabPolicy,
    /// The switches of `policy`, with the command line's overrides.
    pub node_policy: Policy,
    /// The number of neighbors that each node aims for.
    pub neighbor_count: usize,
    /// The UDP port that all nodes share, each on its own IP address.
    pub node_port: u16,
    /// `None` is the stand-in's calibration, or a real model at its own speed.
    pub engine_profile: Option<EngineProfile>,
    #[serde(default)]
    pub routing: Routing,
    #[serde(default)]
    pub mac_config: MacConfig,
}

impl ClusterSettings {
    /// With the product's neighbor count and port, and no overrides of `policy`.
    pub fn new(scenario: Scenario, policy: LabPolicy) -> Self {
        Self {
            scenario,
            policy,
            node_policy: policy.to_node_policy(),
            neighbor_count: NeighborConfig::default().neighbor_count,
            node_port: kvmesh::config::DEFAULT_MESH_PORT,
            engine_profile: None,
            routing: Routing::Free,
            mac_config: MacConfig::default(),
        }
    }

    pub fn get_node_address(&self, node: usize) -> SocketAddr {
        SocketAddr::from((kvmesh_sim::get_node_ip(node), self.node_port))
    }

    pub fn derive_node_key(&self, node: usize) -> KeyPair {
        KeyPair::from_seed(self.derive_seed(&format!("node {node}")))
    }

    /// Refuses settings with which the nodes cannot form their zones.
    pub fn validate(&self) -> Result<()> {
        let (zone_size, zone_count) =
            (self.get_zone_nodes(0).len(), self.list_join_nodes().count());
        ensure!(
            zone_size <= MAX_MEMBER_COUNT,
            "a zone has at most {MAX_MEMBER_COUNT} members, but the first has {zone_size}; use the topology `estate`"
        );
        ensure!(
            zone_count <= MAX_ZONE_COUNT,
            "a site has at most {MAX_ZONE_COUNT} zones, but this one has {zone_count}"
        );
        ensure!(
            zone_count == 1 || self.policy != LabPolicy::Central,
            "--policy central has one store for all nodes, which an estate's {zone_count} zones cannot share"
        );
        Ok(())
    }

    fn get_zone_size(&self) -> usize {
        create_link_config(&self.scenario).get_zone_size()
    }

    pub fn has_several_zones(&self) -> bool {
        self.scenario.node_count > self.get_zone_size()
    }

    /// The members of the zone of `node`.
    pub fn get_zone_nodes(&self, node: usize) -> Range<usize> {
        let start = node - node % self.get_zone_size();
        start..self.scenario.node_count.min(start + self.get_zone_size())
    }

    /// The first node of each zone.
    pub fn list_join_nodes(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.scenario.node_count).step_by(self.get_zone_size())
    }

    /// The nodes through which the zone of `node` forms. In a site with zones, they are its gateways.
    pub fn list_gateways(&self, node: usize) -> impl Iterator<Item = usize> + use<> {
        let gateways = list_gateway_nodes(self.get_zone_nodes(node), self.get_zone_size());
        gateways.take(1 + usize::from(self.has_several_zones()))
    }

    pub fn list_join_addresses(&self, node: usize) -> Vec<SocketAddr> {
        (self
            .list_gateways(node)
            .map(|gateway| self.get_node_address(gateway)))
        .collect()
    }

    fn get_zone_name(&self, node: usize) -> String {
        match node / self.get_zone_size() {
            0 => ZoneId::FIRST_NAME.to_owned(),
            index => format!("zone-{index}"),
        }
    }

    pub fn get_zone_id(&self, node: usize) -> ZoneId {
        ZoneId::from_name(&self.get_zone_name(node))
    }

    /// Returns the zones that the operator adds to the first.
    pub fn list_new_zones(&self) -> Vec<NewZone> {
        let describe_zone = |node| NewZone {
            name: self.get_zone_name(node),
            addresses: self.list_join_addresses(node),
            invitation: self.create_invitation(node).id(),
        };
        self.list_join_nodes().skip(1).map(describe_zone).collect()
    }

    pub fn create_operator(&self) -> Operator {
        Operator::new(KeyPair::from_seed(self.derive_operator_seed()))
    }

    /// The invitation that enrols `node`, unless it joins with the open invitation.
    fn create_invitation(&self, node: usize) -> Invitation {
        let offset = node - self.get_zone_nodes(node).start;
        let seed = self.derive_group_seed("invitation", node - offset % NODES_PER_INVITATION);
        (self.create_operator()).create_zone_invitation(seed, self.get_zone_id(node))
    }

    /// Returns an invitation that the lab does not close at the start, to the last zone.
    pub fn create_open_invitation(&self) -> Invitation {
        let zone = self.get_zone_id(self.scenario.node_count - 1);
        (self.create_operator()).create_zone_invitation(self.derive_seed("open invitation"), zone)
    }

    pub fn create_credentials(&self, node: usize, label: String) -> Credentials {
        Credentials::enrol(
            &self.create_invitation(node),
            self.derive_node_key(node),
            label,
        )
    }

    /// Closes the invitations of the zone of `node`. The signatures of a node count only after
    /// that. It also admits the nodes that start later.
    pub fn sign_invitation_closures(&self, node: usize) -> Result<Vec<kvmesh_log::Change>> {
        let operator = self.create_operator();
        let nodes: Vec<_> = self.get_zone_nodes(node).collect();
        let sign_closure = |group: &[usize]| {
            let ids = group
                .iter()
                .map(|&node| self.derive_node_key(node).public_key());
            Ok(operator
                .sign_closure_with_boxes(self.create_invitation(group[0]).id(), ids.collect())?)
        };
        nodes
            .chunks(NODES_PER_INVITATION)
            .map(sign_closure)
            .collect()
    }

    pub fn derive_operator_seed(&self) -> [u8; 32] {
        self.derive_seed("operator")
    }

    fn derive_group_seed(&self, purpose: &str, first_node: usize) -> [u8; 32] {
        match first_node {
            0 => self.derive_seed(purpose),
            _ => self.derive_seed(&format!("{purpose} {first_node}")),
        }
    }

    fn derive_seed(&self, purpose: &str) -> [u8; 32] {
        blake3::hash(format!("kvmesh lab {} {purpose}", self.scenario.seed).as_bytes()).into()
    }
}

/// Which stand-in model a node runs. Every node starts with the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ModelVariant {
    pub model_version: u32,
    pub tokenizer_version: u32,
}

impl ModelVariant {
    /// Returns the settings of the calibrated stand-in engine.
    pub fn to_stand_in_config(self) -> StandInConfig {
        StandInConfig {
            model_version: self.model_version,
            tokenizer_version: self.tokenizer_version,
            ..StandInConfig::default()
        }
    }
}

/// One streaming, greedy chat request.
#[derive(Clone, Debug)]
pub struct ChatRequest {
    /// The published template that the request selects as its model.
    pub template_name: Option<String>,
    /// Empty if there is no system message.
    pub system_text: Arc<str>,
    /// The leading bytes of `system_text` that are marked as shareable.
    pub shared_prefix_bytes: usize,
    /// Its system text follows `system_text`, on a new line.
    pub client: Option<Arc<Recording>>,
    /// User and assistant messages in alternation. The first and the last are the user's.
    pub turns: Vec<String>,
    pub max_tokens: usize,
}

impl ChatRequest {
    pub fn to_messages(&self) -> Vec<Message> {
        let client_text = self
            .client
            .as_ref()
            .map_or("", |client| &client.system_text);
        let system_text = match (&*self.system_text, client_text) {
            (text, "") | ("", text) => text.to_owned(),
            (text, client_text) => format!("{text}\n{client_text}"),
        };
        let system = (!system_text.is_empty()).then(|| Message::new(Role::System, system_text));
        let roles = [Role::User, Role::Assistant].into_iter().cycle();
        let turns = roles
            .zip(&self.turns)
            .map(|(role, text)| Message::new(role, text));
        system.into_iter().chain(turns).collect()
    }

    pub fn to_prompt(&self) -> Prompt {
        Prompt::Chat {
            messages: self.to_messages(),
            tools: self.get_tools().to_vec(),
        }
    }

    pub fn get_tools(&self) -> &[serde_json::Value] {
        self.client.as_ref().map_or(&[], |client| &client.tools)
    }
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub text: String,
    pub first_token_time: Instant,
    pub end_time: Instant,
    pub sources: TokenSources,
    pub template: StatedTemplate,
}

/// What a response says about the template that the node inserted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StatedTemplate {
    pub template_version: Option<u64>,
    pub is_template_current: Option<bool>,
    pub client_profile: Option<String>,
    pub client_profile_version: Option<u64>,
}

/// A running set of enrolled nodes behind the link model. Times are `tokio::time`'s, which is
/// virtual in the simulator. Calls overlap, on one thread.
#[async_trait(?Send)]
pub trait Cluster {
    /// Resolves with the complete answer. The replay drops the future if the node is stopped or
    /// paused meanwhile, which cancels the request.
    async fn send_prompt(&self, node: usize, request: &ChatRequest) -> Result<Answer>;

    /// Resolves once the publication is confirmed.
    async fn publish_template(&self, publication: &Publication) -> Result<()>;

    /// Resolves when the mesh can carry a change of `key` to `blob` through `node`. Like a command,
    /// the replay waits for that before each publication.
    async fn wait_for_slot(&self, _node: usize, _key: Key, _blob: Bytes) -> Result<()> {
        Ok(())
    }

    /// Like [`Self::publish_template`].
    async fn publish_client_profile(&self, _publication: &ProfilePublication) -> Result<()> {
        anyhow::bail!("this cluster cannot publish client profiles")
    }

    /// Resolves once a rollout of the file is confirmed, and the event's node has the file.
    async fn start_rollout(&self, _event: &RolloutEvent) -> Result<()> {
        anyhow::bail!("only the simulator distributes a file that is not a model")
    }

    /// Resolves when the rollout's waves allow the running `node` to restart with the new model.
    async fn wait_for_turn(&self, _node: usize) -> Result<()> {
        anyhow::bail!("this cluster cannot switch a node's model in a rollout")
    }

    /// Called after that restart.
    async fn report_switch(&self, _node: usize, _load_time: Duration) -> Result<()> {
        Ok(())
    }

    /// Whether prompts select `_name` as their model once it is confirmed. Otherwise they send the text. The
    /// replay can check a version only if `publish_template` makes and confirms every edit.
    fn selects_template(&self, _name: &str) -> bool {
        true
    }

    /// Kills a node. With `is_power_off`, its radio stops forwarding until `start_node`. The node may
    /// already be stopped or paused.
    async fn stop_node(&self, node: usize, is_power_off: bool) -> Result<()>;

    /// Starts a stopped node on its data directory, and resolves once it accepts prompts.
    async fn start_node(&self, node: usize, variant: ModelVariant) -> Result<()>;

    /// Pauses or resumes a running node.
    fn set_paused(&self, node: usize, is_paused: bool) -> Result<()>;

    fn apply_link_fault(&self, fault: LinkFault, nodes: &[usize]);

    /// Returns the node's data directory as an outside observer sees it, whether or not the node
    /// runs. The replay inspects, wipes and corrupts through it.
    fn get_disk(&self, node: usize) -> Arc<dyn Disk>;

    fn get_traffic(&self) -> TrafficCounters;

    /// Returns, in order, the node's events since the previous call, across restarts.
    fn take_trace_events(&self, node: usize) -> Result<Vec<(Instant, Event)>>;

    /// `None` unless this cluster has observed how its nodes joined.
    fn get_formation(&self) -> Option<Formation> {
        None
    }

    /// Called once, after the history and 60 s before time 0. `flood` and `full-resend` stop
    /// behaving as `textbook` here.
    fn end_history(&self) {}

    /// Called at time 0.
    fn begin_measurement(&self) {}

    /// Called once the last prompt has finished, before the nodes are stopped.
    fn end_measurement(&self) {}
}

#[derive(Clone)]
pub struct Formation {
    /// By node index: from the first start until the node knew its whole zone.
    pub joins: Vec<Range<Instant>>,
    /// [`TrafficCounters::compute_mean_airtime_s`] at the end of the last of them.
    pub mean_airtime_s: f64,
}

/// Waits, for at most 3 minutes, until the control traffic of starting nodes has subsided.
pub async fn wait_until_mesh_is_idle(cluster: &dyn Cluster) {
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
