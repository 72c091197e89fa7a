//! Traffic statistics of the link model.

use std::iter::zip;
use std::ops::AddAssign;
use std::time::Duration;

/// The caller assigns each packet a class below this number.
pub const CLASS_COUNT: usize = 2;

/// The label of a packet whose sender gave it none.
pub const NO_LABEL: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LabelCounters {
    pub packets: u64,
    /// Summed over all hops.
    pub airtime: Duration,
}

/// Each packet counts once, however many hops it takes. Bytes include the IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Volume {
    pub packets: u64,
    pub bytes: u64,
}

impl AddAssign for Volume {
    fn add_assign(&mut self, other: Self) {
        self.packets += other.packets;
        self.bytes += other.bytes;
    }
}

impl Volume {
    pub(super) fn add_packet(&mut self, size_bytes: usize) {
        self.packets += 1;
        self.bytes += size_bytes as u64;
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeCounters {
    pub sent: [Volume; CLASS_COUNT],
    pub received: [Volume; CLASS_COUNT],
    /// The airtime of all frames that this node's radio had to wait for, its own included.
    /// In the flat topology, at least the time for which the shared budget was used.
    pub airtime_around: [Duration; CLASS_COUNT],
}

/// Counts since the last reset. Arrays are indexed by class.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Counters {
    pub span: Duration,
    pub sent: [Volume; CLASS_COUNT],
    pub nodes: Vec<NodeCounters>,
    /// By label.
    pub labels: Vec<[LabelCounters; CLASS_COUNT]>,
    /// Summed over all links, so it can exceed `span`.
    pub airtime: [Duration; CLASS_COUNT],
    /// Path requests that sources originated.
    pub path_floods: u64,
    /// Of path requests and replies, which no other count includes.
    pub path_airtime: Duration,
    pub frames: u64,
    pub lost_frames: u64,
    pub corrupted_frames: u64,
    pub tail_drops: u64,
    /// Dropped by a partition, or for lack of a route.
    pub unreachable_packets: u64,
    pub oversized_packets: u64,
    /// Sent to a broadcast or multicast address.
    pub broadcast_packets: u64,
    pub unknown_destination_packets: u64,
}

impl Counters {
    pub(super) fn new(node_count: usize) -> Self {
        Self {
            nodes: vec![NodeCounters::default(); node_count],
            labels: vec![Default::default(); usize::from(NO_LABEL) + 1],
            ..Self::default()
        }
    }

    /// Adds the counts of a model of another zone.
    pub(crate) fn add_counters(&mut self, other: &Self) {
        let Self {
            span: _,
            sent,
            nodes,
            labels,
            airtime,
            path_floods,
            path_airtime,
            frames,
            lost_frames,
            corrupted_frames,
            tail_drops,
            unreachable_packets,
            oversized_packets,
            broadcast_packets,
            unknown_destination_packets,
        } = other;
        for class in 0..CLASS_COUNT {
            self.sent[class] += sent[class];
            self.airtime[class] += airtime[class];
            for (total, added) in zip(&mut self.nodes, nodes) {
                total.sent[class] += added.sent[class];
                total.received[class] += added.received[class];
                total.airtime_around[class] += added.airtime_around[class];
            }
            for (total, added) in zip(&mut self.labels, labels) {
                total[class].packets += added[class].packets;
                total[class].airtime += added[class].airtime;
            }
        }
        self.path_airtime += *path_airtime;
        self.path_floods += path_floods;
        self.frames += frames;
        self.lost_frames += lost_frames;
        self.corrupted_frames += corrupted_frames;
        self.tail_drops += tail_drops;
        self.unreachable_packets += unreachable_packets;
        self.oversized_packets += oversized_packets;
        self.broadcast_packets += broadcast_packets;
        self.unknown_destination_packets += unknown_destination_packets;
    }

    /// The packets of all classes.
    pub fn count_packets(&self) -> u64 {
        self.sent.iter().map(|volume| volume.packets).sum()
    }

    /// The bytes of all classes.
    pub fn count_bytes(&self) -> u64 {
        self.sent.iter().map(|volume| volume.bytes).sum()
    }
}
