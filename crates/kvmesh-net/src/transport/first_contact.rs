//! Paces the first requests of a starting box to peers that may be out of radio range.
//!
//! Under 802.11s, such a request can flood the mesh, and the floods of a power cut would block the
//! channel. So each one needs a fast response just before it, which shows that the channel is free.
//! See journal/bug-H20-power-cut-under-hwmp.md.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::lookup_scope::get_current_lookup;
use kvmesh_platform::timing::add_jitter;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::handle::Transport;

/// From the start of this process.
const PACING_PERIOD: Duration = Duration::from_secs(80);
/// Covers the neighbors and the links. A box with more destinations is asking all members.
const MAX_PACED_PEER_COUNT: usize = 48;
/// A few floods. The limit grows with the running time, so that a box on slow links proceeds too.
const MAX_FAST_ROUND_TRIP: Duration = Duration::from_millis(40);
const ROUND_TRIP_GROWTH_DIVISOR: u32 = 100;
/// A flood takes about as long to cross the mesh.
const RESPONSE_LIFETIME: Duration = Duration::from_millis(50);
const PING_INTERVAL: Duration = Duration::from_millis(750);
/// The wait for a fast response. The direct peers may all be off.
const TIMEOUT_RANGE: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(18);

pub(super) struct ContactPacer {
    start_time: Instant,
    state: Mutex<PacerState>,
    /// Held by the request that is next. Tokio's mutex serves in order of arrival.
    queue_lock: tokio::sync::Mutex<()>,
    wakeup: Notify,
}

struct PacerState {
    requested_peers: BTreeSet<NodeId>,
    admitted_peers: BTreeSet<NodeId>,
    /// Of the last fast response, unless a request has used it.
    response_time: Option<Instant>,
    rng: StdRng,
}

impl ContactPacer {
    pub fn new(rng: StdRng) -> Self {
        Self {
            start_time: Instant::now(),
            state: Mutex::new(PacerState {
                requested_peers: BTreeSet::new(),
                admitted_peers: BTreeSet::new(),
                response_time: None,
                rng,
            }),
            queue_lock: tokio::sync::Mutex::default(),
            wakeup: Notify::new(),
        }
    }

    pub fn record_response(&self, round_trip_time: Duration) {
        let growth = self.start_time.elapsed() / ROUND_TRIP_GROWTH_DIVISOR;
        if round_trip_time <= MAX_FAST_ROUND_TRIP + growth {
            self.state.lock().response_time = Some(Instant::now());
            self.wakeup.notify_one();
        }
    }

    fn take_response(&self) -> bool {
        (self.state.lock().response_time.take())
            .is_some_and(|time| time.elapsed() <= RESPONSE_LIFETIME)
    }
}

impl Transport {
    /// Whether the first request to some peer is waiting for a free channel.
    pub fn has_waiting_first_contact(&self) -> bool {
        self.datagrams.contact_pacer.queue_lock.try_lock().is_err()
    }

    /// Resolves when a request to `peer` may be sent.
    pub(super) async fn pace_first_contact(&self, peer: NodeId) {
        let pacer = &self.datagrams.contact_pacer;
        if !self.needs_pacing(&peer) {
            return;
        }
        pacer.state.lock().requested_peers.insert(peer);
        pacer.wakeup.notify_one();
        let wait_for_turn = async {
            let _guard = pacer.queue_lock.lock().await;
            let max_wait = pacer.state.lock().rng.random_range(TIMEOUT_RANGE);
            let _ = timeout(max_wait, self.wait_for_fast_response(&peer)).await;
            pacer.state.lock().admitted_peers.insert(peer);
        };
        let wait_for_exemption = async {
            while self.needs_pacing(&peer) {
                sleep(PING_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_exemption => {}
            () = wait_for_turn => {}
        }
    }

    fn needs_pacing(&self, peer: &NodeId) -> bool {
        let pacer = &self.datagrams.contact_pacer;
        let is_first_contact = pacer.start_time.elapsed() < PACING_PERIOD
            && *peer != self.datagrams.local_id
            // The pings would exceed its three contacts (promise 3).
            && get_current_lookup().is_none()
            && self.peers().get_status(peer).receive_time.is_none()
            && {
                let state = pacer.state.lock();
                state.requested_peers.len() <= MAX_PACED_PEER_COUNT
                    && !state.admitted_peers.contains(peer)
            };
        is_first_contact && {
            let direct_peers = self.directory.list_direct_peers();
            !direct_peers.is_empty() && !direct_peers.contains(peer)
        }
    }

    async fn wait_for_fast_response(&self, peer: &NodeId) {
        let pacer = &self.datagrams.contact_pacer;
        while self.needs_pacing(peer) && !pacer.take_response() {
            let interval = add_jitter(PING_INTERVAL, &mut pacer.state.lock().rng);
            if timeout(interval, pacer.wakeup.notified()).await.is_err() {
                self.ping_running_peer().await;
            }
        }
    }

    async fn ping_running_peer(&self) {
        let pacer = &self.datagrams.contact_pacer;
        let senders = self.peers().list_senders_since(pacer.start_time);
        let peer = senders.choose(&mut pacer.state.lock().rng);
        if let Some(peer) = peer {
            let _ = self
                .datagrams
                .call(*peer, None, &[], 1, PING_INTERVAL)
                .await;
        }
    }
}
