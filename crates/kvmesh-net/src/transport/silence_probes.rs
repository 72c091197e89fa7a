//! Looks for a peer while the [circuit breaker](super::circuit_breaker) stops other messages, at a
//! rate that 802.11s carries even if all boxes do so.

use std::ops::Range;
use std::time::Duration;

use kvmesh_control::backoff::Backoff;
use kvmesh_control::reconcile::select_direct_peers;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::add_jitter;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use super::circuit_breaker::{BreakerExemption, PING_TIMEOUT};
use super::handle::Transport;

/// All boxes together probe 25 random members a second. Each probe costs up to two of the 70 floods
/// a second that fill the channel.
const PROBE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(40);
/// The pings of one probe share one path discovery.
const PROBE_PING_COUNT: u32 = 4;
pub(super) const PROBE_DURATION: Duration = Duration::from_secs(2);
/// For a box with a recent change, which is due within 60 s. A congested channel has cleared by then.
const EARLY_SWEEP_DELAY: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(32);
const RECOVERY_PERIOD: Duration = Duration::from_secs(30);
/// The later bursts of a sweep make up for losses and full queues, and need no further path discovery.
const SWEEP_BURST_COUNT: u32 = 6;
/// One round trip to each direct peer on a free channel.
pub(super) const CHANNEL_CHECK_DURATION: Duration = Duration::from_millis(160);

impl Transport {
    /// Whether messages to other than direct peers are dropped, because this box receives nothing.
    pub fn is_breaker_tripped(&self) -> bool {
        self.datagrams.circuit_breaker.is_tripped()
    }

    /// Whether the breaker is tripped, or was within `period` although a direct peer is running.
    /// The channel has then failed, and not the peers.
    pub fn had_channel_outage(&self, period: Duration) -> bool {
        let is_tripped = self.is_breaker_tripped();
        let state = self.datagrams.circuit_breaker.state.lock();
        let was_heard = |id| self.peers().get_status(id).receive_time >= state.reset_time;
        is_tripped
            || (state.reset_time.is_some_and(|time| time.elapsed() < period)
                && select_direct_peers(&state.neighbors).iter().any(was_heard))
    }

    /// For a rare operation that must find any reachable member within seconds.
    pub fn create_breaker_exemption(&self) -> BreakerExemption {
        self.datagrams.circuit_breaker.create_exemption()
    }

    /// Returns false if the breaker is still tripped after `max_wait`.
    pub(super) async fn wait_for_breaker_reset(&self, max_wait: Duration) -> bool {
        let reset = self.datagrams.circuit_breaker.reset_wakeup.notified();
        !self.is_breaker_tripped() || timeout(max_wait, reset).await.is_ok()
    }

    pub(super) async fn run_silence_probes(self, mut rng: StdRng) {
        let breaker = &self.datagrams.circuit_breaker;
        let mut sweep_rng = StdRng::from_rng(&mut rng);
        loop {
            breaker.silence_wakeup.notified().await;
            let reset = breaker.reset_wakeup.notified();
            let (neighbors, last_sender) = {
                let state = breaker.state.lock();
                if state.trip_time.is_none() {
                    continue;
                }
                (state.neighbors.clone(), state.last_sender)
            };
            tokio::select! {
                biased;
                () = reset => {}
                () = self.ping_direct_peers(&neighbors, last_sender) => {}
                () = self.probe_random_members(&mut rng) => {}
                () = self.run_sweeps(&neighbors, &mut sweep_rng) => {}
            }
        }
    }

    pub(super) fn compute_probe_interval(&self) -> Duration {
        PROBE_INTERVAL_PER_MEMBER * self.directory.list_other_members().len() as u32
    }

    async fn ping_direct_peers(&self, neighbors: &[NodeId], last_sender: Option<NodeId>) {
        let start_time = Instant::now();
        for (peer, ping_count) in select_direct_peers(neighbors).iter().cycle().zip(0..) {
            // The direct peers may all be off.
            if start_time.elapsed() < PING_TIMEOUT {
                self.send_pings(&last_sender);
            }
            sleep(Backoff::DIRECT_PING.compute_interval(ping_count)).await;
            self.send_pings([peer]);
        }
    }

    async fn probe_random_members(&self, rng: &mut StdRng) {
        sleep(PING_TIMEOUT).await;
        sleep(self.compute_probe_interval().mul_f64(rng.random())).await;
        loop {
            let peer = self.directory.list_other_members().choose(rng).copied();
            for _ in 0..PROBE_PING_COUNT {
                self.send_pings(&peer);
                sleep(PROBE_DURATION / PROBE_PING_COUNT).await;
            }
            sleep(self.compute_probe_interval().saturating_sub(PROBE_DURATION)).await;
        }
    }

    /// Finds a few scattered members, or the only one that has kept its address.
    async fn run_sweeps(&self, neighbors: &[NodeId], rng: &mut StdRng) {
        let reset_time = self.datagrams.circuit_breaker.state.lock().reset_time;
        // While the mesh recovers from an outage, its breakers trip repeatedly.
        let is_recovering = reset_time.is_some_and(|time| time.elapsed() < RECOVERY_PERIOD);
        sleep(rng.random_range(EARLY_SWEEP_DELAY)).await;
        if self.directory.is_disseminating() && !is_recovering {
            self.sweep_members(neighbors, rng).await;
        }
        for sweep_count in 0.. {
            sleep(add_jitter(
                Backoff::MEMBER_SWEEP.compute_interval(sweep_count),
                rng,
            ))
            .await;
            self.sweep_members(neighbors, rng).await;
        }
    }

    async fn sweep_members(&self, neighbors: &[NodeId], rng: &mut StdRng) {
        for _ in 0..SWEEP_BURST_COUNT {
            // If the radios have just come up, a response prevents the burst.
            self.check_channel(select_direct_peers(neighbors)).await;
            self.send_pings(&self.list_sweep_targets(neighbors, rng));
            sleep(PROBE_DURATION).await;
        }
    }

    pub(crate) fn list_sweep_targets(&self, neighbors: &[NodeId], rng: &mut StdRng) -> Vec<NodeId> {
        let mut members = self.directory.list_other_members();
        members.shuffle(rng);
        // A radio discovers one path a second, in this order.
        members.sort_by_cached_key(|id| !neighbors.contains(id));
        members
    }

    pub(crate) async fn check_channel(&self, direct_peers: &[NodeId]) {
        for peer in direct_peers {
            self.send_pings([peer]);
            sleep(CHANNEL_CHECK_DURATION / direct_peers.len() as u32).await;
        }
    }

    pub(crate) fn send_pings<'a>(&self, peers: impl IntoIterator<Item = &'a NodeId>) {
        (peers.into_iter()).for_each(|peer| self.datagrams.send_ping(*peer));
    }
}
