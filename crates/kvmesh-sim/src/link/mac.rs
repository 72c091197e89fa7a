//! The transmission of a link's queued packets, with optional retries and aggregation.
//! See journal/link-layer.md.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::counters::CLASS_COUNT;
use super::topology::compute_airtime_ns;
use super::{LinkModel, Packet};

/// Linux's `retry_short`, which applies to every frame while RTS/CTS is off.
const MAX_ATTEMPT_COUNT: u32 = 7;
/// The limits of the ath9k driver.
const MAX_AGGREGATE_NS: u64 = 4_096_000;
const MAX_SUBFRAME_COUNT: usize = 32;
/// The A-MPDU delimiter.
const SUBFRAME_OVERHEAD_BYTES: usize = 4;
/// The slot time and the smallest contention window of OFDM.
const SLOT_NS: u64 = 9000;
const MIN_WINDOW_SLOTS: u64 = 16;

/// Both are off in the reference link model, which keeps its figures comparable. Turn them on to
/// see how a change behaves on real radios.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MacConfig {
    /// A lost frame is sent again.
    pub has_retries: bool,
    /// The queued frames of one link share a turn and its fixed overhead.
    pub has_aggregation: bool,
}

pub(super) struct QueuedPacket {
    pub packet: Packet,
    pub failure_count: u32,
}

pub(super) struct LinkQueue {
    pub receiver: usize,
    pub link: usize,
    pub packets: VecDeque<QueuedPacket>,
    /// How many of `packets` are in the air, once the queue has its turn.
    pub subframe_count: usize,
}

/// The contention window doubles with each failure. A frame's overhead includes the first window.
fn compute_backoff_ns(failure_count: u32) -> u64 {
    SLOT_NS * MIN_WINDOW_SLOTS * ((1 << failure_count) - 1) / 2
}

impl LinkModel {
    pub fn set_mac_config(&mut self, config: MacConfig) {
        self.mac_config = config;
    }

    /// Puts packets of the first queue of `sender` in the air. Returns their bytes and airtime.
    pub(super) fn start_data_frame(&mut self, sender: usize) -> (usize, u64) {
        let queue = &mut self.radios[sender].queues[0];
        let link = &mut self.graph.links[queue.link];
        if link.airtime_ns == [0; CLASS_COUNT] {
            self.used_links.push(queue.link);
        }
        let backoff_ns = compute_backoff_ns(queue.packets[0].failure_count);
        let max_count = if self.mac_config.has_aggregation {
            MAX_SUBFRAME_COUNT
        } else {
            1
        };
        let (mut total_bytes, mut total_ns) = (0, 0);
        queue.subframe_count = 0;
        for QueuedPacket { packet, .. } in queue.packets.iter().take(max_count) {
            let is_first = queue.subframe_count == 0;
            let size_bytes = total_bytes
                + packet.count_frame_bytes()
                + usize::from(!is_first) * SUBFRAME_OVERHEAD_BYTES;
            let frame_ns = link.compute_airtime_ns(size_bytes);
            if !is_first && frame_ns > MAX_AGGREGATE_NS {
                break;
            }
            let added_ns = frame_ns.saturating_add(backoff_ns) - total_ns;
            link.airtime_ns[packet.class] = link.airtime_ns[packet.class].saturating_add(added_ns);
            self.counters.airtime[packet.class] += Duration::from_nanos(added_ns);
            self.counters.labels[usize::from(packet.label)][packet.class].airtime +=
                Duration::from_nanos(added_ns);
            (total_bytes, total_ns) = (size_bytes, total_ns + added_ns);
            queue.subframe_count += 1;
        }
        self.counters.frames += queue.subframe_count as u64;
        (total_bytes, total_ns)
    }

    pub(super) fn finish_data_frame(&mut self, sender: usize) {
        let radio = &mut self.radios[sender];
        let mut queue = (radio.queues.pop_front()).expect("a frame in the air has a queue");
        let (receiver, link) = (queue.receiver, &mut self.graph.links[queue.link]);
        let subframe_count = queue.subframe_count.min(queue.packets.len());
        let mut unsent_bytes: usize = (queue.packets.range(..subframe_count))
            .map(|queued| queued.packet.count_frame_bytes())
            .sum();
        let mut received_packets = std::mem::take(&mut self.received_packets);
        let mut retained_count = 0;
        for _ in 0..subframe_count {
            let mut queued = (queue.packets.remove(retained_count)).expect("it is in the air");
            unsent_bytes -= queued.packet.count_frame_bytes();
            // A burst of loss can begin or end within an aggregate.
            let unsent_ns =
                compute_airtime_ns(unsent_bytes, link.mbps) - compute_airtime_ns(0, link.mbps);
            let end_ns = self.now_ns.saturating_sub(unsent_ns);
            let is_lost = radio.is_off || link.sample_loss(end_ns, &mut self.rng);
            let is_corrupted = link.corruption > 0.0 && self.rng.random::<f64>() < link.corruption;
            if is_lost {
                self.counters.lost_frames += 1;
                queued.failure_count += 1;
                if self.mac_config.has_retries
                    && queued.failure_count < MAX_ATTEMPT_COUNT
                    && !radio.is_off
                {
                    queue.packets.insert(retained_count, queued);
                    retained_count += 1;
                }
                continue;
            }
            let mut packet = queued.packet;
            if is_corrupted && !packet.payload.is_empty() {
                let mut bytes = packet.payload.to_vec();
                let bit = self.rng.random_range(0..bytes.len() * 8);
                bytes[bit / 8] ^= 1 << (bit % 8);
                packet.payload = bytes.into();
                self.counters.corrupted_frames += 1;
            }
            received_packets.push(packet);
        }
        if queue.packets.is_empty() {
            self.spare_queues.push(queue.packets);
        } else {
            radio.queues.push_back(queue);
        }
        self.release_turn(sender);
        for packet in received_packets.drain(..) {
            self.forward_packet(receiver, packet);
        }
        self.received_packets = received_packets;
    }
}
