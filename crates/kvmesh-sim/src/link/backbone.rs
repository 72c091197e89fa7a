//! The cables from the gateways of an estate to its router. They lose frames only to a full queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::SeedableRng;

use super::{LinkModel, Packet, QUEUE_CAPACITY_FRAMES};

/// 100 Mbps.
const NS_PER_BYTE: u64 = 80;
pub(crate) const CABLE_LATENCY: Duration = Duration::from_millis(2);

/// One direction of the cable of a gateway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cable {
    ToRouter(usize),
    FromRouter(usize),
}

/// A packet on its way from `gateway` to the router.
pub(crate) struct CablePacket {
    pub arrival_time: Duration,
    gateway: usize,
    pub packet: Packet,
}

#[derive(Default)]
pub(super) struct Backbone {
    /// Set if other models simulate the other zones.
    exported_packets: Option<Vec<CablePacket>>,
    /// When each queued frame will have been sent, in order.
    departure_times_ns: BTreeMap<Cable, VecDeque<u64>>,
    /// By the time at which the packet reaches the end of the cable.
    arrivals: BTreeMap<(u64, Cable), Packet>,
}

impl Backbone {
    pub fn get_next_arrival_ns(&self) -> Option<u64> {
        self.arrivals.first_key_value().map(|(key, _)| key.0)
    }
}

impl LinkModel {
    /// From now on, packets that leave the zone go to [`Self::take_cable_packets`].
    pub(crate) fn restrict_to_zone(&mut self, zone_index: usize) {
        self.backbone.exported_packets = Some(Vec::new());
        // The zones must not draw the same losses.
        (0..zone_index).for_each(|_| self.rng = self.rng.fork());
    }

    pub(crate) fn take_cable_packets(&mut self) -> Vec<CablePacket> {
        self.backbone
            .exported_packets
            .as_mut()
            .map(std::mem::take)
            .unwrap_or_default()
    }

    /// `sent.arrival_time` must not have passed.
    pub(crate) fn import_cable_packet(&mut self, sent: CablePacket) {
        let key = (
            sent.arrival_time.as_nanos() as u64,
            Cable::ToRouter(sent.gateway),
        );
        assert!(
            key.0 >= self.now_ns,
            "arrival_time {:?} has passed",
            sent.arrival_time
        );
        self.backbone.arrivals.insert(key, sent.packet);
    }

    pub(super) fn send_on_cable(&mut self, cable: Cable, packet: Packet) {
        let queue = self.backbone.departure_times_ns.entry(cable).or_default();
        while queue
            .pop_front_if(|time_ns| *time_ns <= self.now_ns)
            .is_some()
        {}
        if queue.len() >= QUEUE_CAPACITY_FRAMES {
            self.counters.tail_drops += 1;
            return;
        }
        let start_ns = queue.back().copied().unwrap_or(self.now_ns);
        let departure_ns = start_ns + packet.count_frame_bytes() as u64 * NS_PER_BYTE;
        queue.push_back(departure_ns);
        let arrival_ns = departure_ns + CABLE_LATENCY.as_nanos() as u64;
        match (cable, &mut self.backbone.exported_packets) {
            (Cable::ToRouter(gateway), Some(exported)) => exported.push(CablePacket {
                arrival_time: Duration::from_nanos(arrival_ns),
                gateway,
                packet,
            }),
            _ => drop(self.backbone.arrivals.insert((arrival_ns, cable), packet)),
        }
    }

    /// Passes on the packet whose arrival time has come.
    pub(super) fn handle_cable_arrival(&mut self) {
        match self.backbone.arrivals.pop_first() {
            Some(((_, Cable::ToRouter(_)), packet)) => {
                match self.router.find_gateway(&self.graph, packet.destination) {
                    Some((gateway, _)) => self.send_on_cable(Cable::FromRouter(gateway), packet),
                    None => self.counters.unreachable_packets += 1,
                }
            }
            Some(((_, Cable::FromRouter(gateway)), packet)) => {
                self.originate_packet(gateway, packet)
            }
            None => {}
        }
    }
}
