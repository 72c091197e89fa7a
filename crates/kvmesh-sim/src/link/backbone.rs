//! The cables from the gateways of an estate to its router. They lose frames only to a full queue.

use std::collections::{BTreeMap, VecDeque};

use super::{LinkModel, Packet, QUEUE_CAPACITY_FRAMES};

/// 100 Mbps.
const NS_PER_BYTE: u64 = 80;
const LATENCY_NS: u64 = 2_000_000;

/// One direction of the cable of a gateway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cable {
    ToRouter(usize),
    FromRouter(usize),
}

#[derive(Default)]
pub(super) struct Backbone {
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
        self.backbone
            .arrivals
            .insert((departure_ns + LATENCY_NS, cable), packet);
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
