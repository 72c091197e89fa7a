//! Conversions between the lab's types and the link model's, for the relay and the simulator.

use std::collections::BTreeMap;

use kvmesh_net::transport::{TrafficClass, classify_packet, describe_packet_label};
use kvmesh_sim::{Counters, HwmpConfig, LinkConfig};
use serde::{Deserialize, Serialize};

use crate::workload::{LinkFault, Scenario};

const CONTROL_CLASS: usize = 0;
const BLOCK_CLASS: usize = 1;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Routing {
    /// Routes cost nothing
    #[default]
    Free,
    /// 802.11s path discovery, with the settings of docs/install.md
    Hwmp,
    /// 802.11s path discovery, with Linux's default settings
    HwmpDefaults,
}

impl Routing {
    pub fn get_hwmp_config(self) -> Option<HwmpConfig> {
        match self {
            Self::Free => None,
            Self::Hwmp => Some(HwmpConfig::PRESCRIBED),
            Self::HwmpDefaults => Some(HwmpConfig::LINUX_DEFAULTS),
        }
    }
}

/// The emulator's cumulative counts. A packet counts once, however many hops it takes, and its bytes
/// include the IP and UDP headers.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TrafficCounters {
    pub control_packets: u64,
    pub control_bytes: u64,
    pub block_packets: u64,
    pub block_bytes: u64,
    /// Packets to a broadcast or multicast address, or to any other address that is not a node's.
    pub broadcast_packets: u64,
    /// The mesh-wide requests of path discovery.
    pub path_floods: u64,
    /// The sum of the durations of all frames, on every hop.
    pub airtime_s: f64,
    /// By node index.
    pub nodes: Vec<NodeTraffic>,
    pub message_types: MessageTypes,
}

impl TrafficCounters {
    /// The time for which frames occupied the medium, as the mean over all radios.
    pub fn compute_mean_airtime_s(&self) -> f64 {
        let nodes = self.nodes.iter();
        let airtimes_s = nodes.map(|node| node.control_airtime_s + node.transfer_airtime_s);
        airtimes_s.sum::<f64>() / self.nodes.len().max(1) as f64
    }
}

/// Control traffic by the name of a datagram service, and under `streams` and `other`. It is all
/// `other` for processes, of which the emulator sees only encrypted packets.
pub type MessageTypes = BTreeMap<String, MessageTraffic>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct MessageTraffic {
    pub packets: u64,
    /// Summed over all hops.
    pub airtime_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct NodeTraffic {
    /// Of packets that the node originated.
    pub sent_bytes: u64,
    /// The time in which control frames occupied the medium around the node.
    pub control_airtime_s: f64,
    /// The same for blocks and for the chunks of rollouts.
    pub transfer_airtime_s: f64,
}

pub fn create_link_config(scenario: &Scenario) -> LinkConfig {
    LinkConfig {
        topology: scenario.topology,
        node_count: scenario.node_count,
        estate_zone_size: scenario.zone_size.unwrap_or(kvmesh_sim::ESTATE_ZONE_SIZE),
        link_mbps: scenario.link_mbps,
        loss: scenario.loss,
        seed: scenario.seed,
    }
}

pub(crate) fn get_packet_class(payload: &[u8]) -> usize {
    match classify_packet(payload) {
        TrafficClass::Control => CONTROL_CLASS,
        TrafficClass::Block => BLOCK_CLASS,
    }
}

pub(crate) fn convert_fault(fault: LinkFault, nodes: &[usize]) -> kvmesh_sim::LinkFault {
    let nodes = nodes.to_vec();
    match fault {
        LinkFault::Partition => kvmesh_sim::LinkFault::Partition(nodes),
        LinkFault::Heal => kvmesh_sim::LinkFault::Heal,
        LinkFault::Degrade {
            mbps,
            loss,
            corruption,
        } => kvmesh_sim::LinkFault::Degrade {
            nodes,
            mbps,
            loss,
            corruption,
        },
    }
}

pub(crate) fn convert_counters(counters: &Counters) -> TrafficCounters {
    let nodes = counters.nodes.iter().map(|node| NodeTraffic {
        sent_bytes: node.sent.iter().map(|volume| volume.bytes).sum(),
        control_airtime_s: node.airtime_around[CONTROL_CLASS].as_secs_f64(),
        transfer_airtime_s: node.airtime_around[BLOCK_CLASS].as_secs_f64(),
    });
    let mut message_types = MessageTypes::new();
    for (label, classes) in (0..=u8::MAX).zip(&counters.labels) {
        let control = classes[CONTROL_CLASS];
        if control.packets > 0 {
            let traffic = message_types
                .entry(describe_packet_label(label))
                .or_default();
            traffic.packets += control.packets;
            traffic.airtime_s += control.airtime.as_secs_f64();
        }
    }
    TrafficCounters {
        message_types,
        control_packets: counters.sent[CONTROL_CLASS].packets,
        control_bytes: counters.sent[CONTROL_CLASS].bytes,
        block_packets: counters.sent[BLOCK_CLASS].packets,
        block_bytes: counters.sent[BLOCK_CLASS].bytes,
        broadcast_packets: counters.broadcast_packets + counters.unknown_destination_packets,
        path_floods: counters.path_floods,
        airtime_s: counters
            .airtime
            .iter()
            .chain([&counters.path_airtime])
            .sum::<std::time::Duration>()
            .as_secs_f64(),
        nodes: nodes.collect(),
    }
}
