//! Makes the messages of a starting box wait for their [admission](super::first_contact), and pings
//! for the responses that it needs.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::lookup_scope::get_current_lookup;
use kvmesh_platform::timing::add_jitter;
use parking_lot::MutexGuard;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::first_contact::{BOOT_PERIOD, BURST_INTERVAL, ContactPacer};
use super::handle::Transport;
use super::silence_probes::CHANNEL_CHECK_DURATION;

const PING_INTERVAL: Duration = Duration::from_millis(750);
/// The wait for a fast response, per peer. Peers that timed out together would block a full channel.
const TIMEOUT_RANGE: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(18);
/// Within a burst. A radio discovers one path a second, so those to the neighbors must come first.
const NEIGHBOR_LEAD_TIME: Duration = Duration::from_millis(2);
/// The time in which a path discovery fails.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(3);
/// An ordinary box has fewer links to distant peers than this.
const MIN_SERVER_SOURCE_COUNT: usize = 6;

impl Transport {
    /// Resolves when a message to `peer` is due. Returns false if it must count as lost instead.
    pub async fn pace_first_contact(&self, peer: NodeId) -> bool {
        if self.needs_pacing(&peer) && !self.is_silent() {
            if !self.lock_contact_pacer().request_admission(peer) {
                return false;
            }
            Box::pin(self.wait_for_admission(peer)).await;
        }
        if !(self.needs_pacing(&peer) && self.is_silent()) {
            return true;
        }
        self.wait_for_burst().await;
        if !self.datagrams.circuit_breaker.is_neighbor(&peer) {
            sleep(NEIGHBOR_LEAD_TIME).await;
        }
        // The messages that all boxes have accumulated would block the channel that has just come up.
        self.is_silent() || !self.needs_pacing(&peer)
    }

    pub fn needs_pacing(&self, peer: &NodeId) -> bool {
        // A lookup must neither wait, nor contact a further peer with a ping.
        if !self.lock_contact_pacer().is_pacing()
            || get_current_lookup().is_some()
            || *peer == self.datagrams.local_id
            || self.peers().get_status(peer).receive_time.is_some()
        {
            return false;
        }
        self.load_direct_peers();
        self.lock_contact_pacer().needs_admission(peer)
    }

    /// Whether this box of a large mesh has just booted together with its direct peers.
    pub fn follows_power_cut(&self) -> bool {
        self.load_direct_peers();
        let pacer = self.lock_contact_pacer();
        pacer.is_pacing() && pacer.are_direct_peers_booting() == Some(true)
    }

    /// Like [`Self::follows_power_cut`], but also true until a direct peer's handshake tells.
    pub fn may_follow_power_cut(&self) -> bool {
        self.load_direct_peers();
        let pacer = self.lock_contact_pacer();
        pacer.is_pacing()
            && !pacer.direct_peers.is_empty()
            && pacer.are_direct_peers_booting() != Some(false)
    }

    /// For a box that many others will contact after a power cut. Under 802.11s, a packet to a
    /// member that is off floods the mesh, which teaches all running radios the path to this box.
    /// Each of them would otherwise need a flood of its own, and a second of its radio's time.
    pub async fn announce_path(self) {
        let mut target = None;
        while self.lock_contact_pacer().start_time.elapsed() < BOOT_PERIOD {
            let next_time = Instant::now() + ANNOUNCEMENT_INTERVAL;
            if self.follows_power_cut() {
                let members = self.directory.list_other_members();
                target = target.or(members.choose(&mut self.lock_contact_pacer().rng).copied());
                if let Some(peer) = target
                    && self.time_ping(peer, ANNOUNCEMENT_INTERVAL).await.is_some()
                {
                    target = None;
                }
            }
            sleep_until(next_time).await;
        }
    }

    /// A radio discovers one path a second, in order. The responses of a starting box that hundreds
    /// ask would delay its neighbors' paths for minutes, so those are discovered first.
    pub(super) fn record_source(&self, source: SocketAddr) {
        let is_counted = {
            let pacer = self.lock_contact_pacer();
            let sources = &pacer.distant_sources;
            pacer.is_pacing()
                && sources.len() < MIN_SERVER_SOURCE_COUNT
                && !sources.contains(&source)
        };
        // Only responses that wait for their paths delay others.
        if !is_counted || self.socket.socket.count_queued_bytes() == 0 {
            return;
        }
        let neighbors = self.datagrams.neighbors.list_all();
        let has_source = |id| self.directory.get_address(id) == Some(source);
        if neighbors.is_empty() || neighbors.iter().any(has_source) {
            return;
        }
        self.lock_contact_pacer().distant_sources.push(source);
        if self.lock_contact_pacer().distant_sources.len() == MIN_SERVER_SOURCE_COUNT {
            let is_unheard = |id: &NodeId| self.peers().get_status(id).receive_time.is_none();
            for peer in neighbors.into_iter().filter(is_unheard) {
                self.datagrams.silence_budget.lock().admit_peer(peer);
                self.datagrams.send_ping(peer);
            }
        }
    }

    /// The directory lists none until the neighbors are loaded.
    fn load_direct_peers(&self) {
        if self.lock_contact_pacer().direct_peers.is_empty() {
            let peers = self.directory.list_direct_peers();
            self.lock_contact_pacer().direct_peers = peers;
        }
    }

    pub(super) fn lock_contact_pacer(&self) -> MutexGuard<'_, ContactPacer> {
        self.datagrams.contact_pacer.lock()
    }

    /// Whether this box of a large mesh has heard nobody in the seconds since its start.
    pub(super) fn is_silent(&self) -> bool {
        self.lock_contact_pacer().is_silent()
    }

    /// Resolves at the next burst, or soon after the silence ends.
    pub(super) async fn wait_for_burst(&self) {
        let deadline = self.lock_contact_pacer().compute_next_burst_time();
        while self.is_silent() && Instant::now() < deadline {
            sleep(PING_INTERVAL.min(deadline - Instant::now())).await;
        }
    }

    /// If the radios have just come up, a response prevents the burst.
    pub(super) async fn ping_before_bursts(self) {
        while self.lock_contact_pacer().reception_time.is_none() {
            let burst_time = self.lock_contact_pacer().compute_next_burst_time();
            sleep_until(burst_time - CHANNEL_CHECK_DURATION).await;
            if self.is_silent() {
                let peers = self.lock_contact_pacer().direct_peers.clone();
                self.check_channel(&peers).await;
            }
            sleep(BURST_INTERVAL / 2).await;
        }
    }

    async fn wait_for_admission(&self, peer: NodeId) {
        self.datagrams.admission_wakeup.notify_one();
        let wait_for_turn = async {
            let _guard = self.datagrams.admission_lock.lock().await;
            let max_wait = self.lock_contact_pacer().rng.random_range(TIMEOUT_RANGE);
            let _ = timeout(max_wait, self.wait_for_fast_response(&peer)).await;
            self.lock_contact_pacer().admit_peer(peer);
        };
        let wait_for_exemption = async {
            while self.needs_pacing(&peer) && !self.is_silent() {
                sleep(PING_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_exemption => {}
            () = wait_for_turn => {}
        }
    }

    async fn wait_for_fast_response(&self, peer: &NodeId) {
        while self.needs_pacing(peer) && !self.lock_contact_pacer().take_credit() {
            let interval = add_jitter(PING_INTERVAL, &mut self.lock_contact_pacer().rng);
            let wakeup = self.datagrams.admission_wakeup.notified();
            if timeout(interval, wakeup).await.is_err() {
                self.ping_running_peer().await;
            }
        }
    }

    async fn ping_running_peer(&self) {
        let start_time = self.lock_contact_pacer().start_time;
        let mut senders = self.peers().list_senders_since(start_time);
        let direct_peers = self.lock_contact_pacer().direct_peers.clone();
        // The others are often quorum members, which all boxes would ping.
        if senders.iter().any(|id| direct_peers.contains(id)) {
            senders.retain(|id| direct_peers.contains(id));
        }
        let peer = senders.choose(&mut self.lock_contact_pacer().rng);
        if let Some(peer) = peer {
            self.time_ping(*peer, PING_INTERVAL).await;
        }
    }
}
