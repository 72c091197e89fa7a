//! A check of a neighbor's link, in a few milliseconds, before a transfer depends on it.
//!
//! Radios take turns by frames, so one transfer on a degraded link slows all others in range to
//! its own rate. See journal/tail-under-faults.md.

use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::MAX_NEIGHBOR_DATAGRAM_TIME;
use tokio::time::Instant;

use super::messages::{Message, encode};
use super::service::NeighborService;
use crate::transport::Service;

const ATTEMPT_COUNT: usize = 2;
/// In multiples of the longest round trip of a working link.
const TIMEOUT_FACTOR: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Usable,
    /// A large frame takes far longer than when the link was measured.
    Degraded,
    Silent,
}

impl NeighborService {
    pub async fn check_link(&self, peer: NodeId) -> LinkState {
        let probe_us = self.get_measurement(&peer).map_or(0, |path| path.probe_us);
        let max_time =
            Duration::from_micros(2 * u64::from(probe_us)).max(MAX_NEIGHBOR_DATAGRAM_TIME / 2);
        let size_bytes = self.mesh.transport().get_packet_capacity(&peer);
        let large_time = self.time_probes(peer, size_bytes, max_time).await;
        if large_time.is_some_and(|time| time <= max_time) {
            return LinkState::Usable;
        }
        // Contention and latency delay a small frame as much as a large one.
        match (large_time, self.time_probes(peer, 0, max_time).await) {
            (None, None) => LinkState::Silent,
            (Some(large_time), Some(small_time)) if large_time <= small_time + max_time => {
                LinkState::Usable
            }
            _ => LinkState::Degraded,
        }
    }

    /// Returns the shortest round trip. One within `max_time` needs no second attempt.
    async fn time_probes(
        &self,
        peer: NodeId,
        size_bytes: usize,
        max_time: Duration,
    ) -> Option<Duration> {
        let (transport, payload) = (
            self.mesh.transport(),
            encode(&Message::create_probe(size_bytes)),
        );
        let mut times = Vec::new();
        for _ in 0..ATTEMPT_COUNT {
            let start_time = Instant::now();
            let call = transport.call(
                peer,
                Service::Neighbors,
                &payload,
                1,
                TIMEOUT_FACTOR * max_time,
            );
            times.extend(call.await.ok().map(|_| start_time.elapsed()));
            if times.last().is_some_and(|time| *time <= max_time) {
                break;
            }
        }
        times.into_iter().min()
    }
}
