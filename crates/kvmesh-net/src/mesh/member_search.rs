//! Pings all members for an isolated box, which may reach only a few distant ones.
//!
//! Under 802.11s, the channel carries the searches of only a few dozen boxes, and an outage of all
//! radios isolates every box. So a search needs a reason besides the isolation: a request that would
//! get a possibly replaced text, or a new address. See journal/bugs/P81-few-distant-members.md.

use std::net::IpAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::reconcile::{MAX_SMALL_MESH_MEMBER_COUNT, Message, select_direct_peers};
use kvmesh_core::identity::NodeId;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, timeout};

use super::calls::RetryPolicy;
use super::handle::Mesh;
use super::state::State;

/// Outlasts the path discoveries of 1,000 boxes, and ends before an isolated box inserts its texts.
const MIN_ISOLATION: Duration = Duration::from_secs(50);
/// A box that hears a neighbor is on a congested or recovering channel, which a search would load.
const MIN_NEIGHBOR_SILENCE: Duration = Duration::from_secs(30);
/// A request that relies on an earlier search is thus within 30 s of a reconnection.
const SEARCH_INTERVAL: Duration = Duration::from_secs(20);
/// The later passes make up for losses.
const PASS_COUNT: u32 = 3;
/// At 320 pings a second, a path of 4 Mbps carries them. One burst would overflow the relays' queues.
const BATCH_SIZE: usize = 16;
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
const DIRECT_RESPONSE_TIMEOUT: Duration = Duration::from_millis(15);
/// After each pass.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(300);
const QUERIED_PEER_COUNT: usize = 3;
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const ADDRESS_POLL_INTERVAL: Duration = Duration::from_secs(10);

impl Mesh {
    /// Does nothing unless this box is isolated and its last search is outdated.
    pub(super) fn start_member_search(&self, state: &mut State) {
        let (freshness, link_table) = (&mut state.freshness, &state.link_table);
        let was_heard =
            |id| (link_table.peers.get_status(id)).was_heard_within(MIN_NEIGHBOR_SILENCE);
        // In a small mesh, all members are neighbors, which this box pings anyway.
        if !freshness.is_isolated
            || freshness.contact_time.elapsed() < MIN_ISOLATION
            || (freshness.member_search_time).is_some_and(|time| time.elapsed() < SEARCH_INTERVAL)
            || freshness.is_searching_members
            || state.records.members().len() <= MAX_SMALL_MESH_MEMBER_COUNT
            || link_table.nearby_peers().iter().any(was_heard)
        {
            return;
        }
        (freshness.member_search_time, freshness.is_searching_members) =
            (Some(Instant::now()), true);
        let neighbors = link_table.nearby_peers().to_vec();
        let (mesh, mut rng) = (self.clone(), self.inner.platform.fork_rng());
        self.inner.platform.spawn(async move {
            let senders = mesh.find_running_members(&neighbors, &mut rng).await;
            let _ = timeout(QUERY_TIMEOUT, mesh.query_any_member(&senders)).await;
            mesh.lock_state().freshness.is_searching_members = false;
        });
    }

    /// If all boxes but one were renumbered, each must find that one by itself.
    pub(super) async fn search_after_address_changes(self) {
        // The address with which this box last reached a member.
        let mut contact_ip = None;
        loop {
            let (ip, poll_time) = (self.find_source_ip(), Instant::now());
            let has_moved = ip.zip(contact_ip).is_some_and(|(ip, other)| ip != other);
            if has_moved {
                self.start_member_search(&mut self.lock_state());
                let isolation = self.lock_state().freshness.contact_time.elapsed();
                (self.sleep_with_jitter(Backoff::ADDRESS_SEARCH.compute_interval_after(isolation)))
                    .await;
            } else {
                sleep(ADDRESS_POLL_INTERVAL).await;
            }
            if self.lock_state().freshness.contact_time >= poll_time {
                if has_moved {
                    // That search exchanges addresses until this box can list its own.
                    self.lock_state().reconcile(Message::LinksLost);
                }
                contact_ip = ip;
            }
        }
    }

    fn find_source_ip(&self) -> Option<IpAddr> {
        let members = self.get_members();
        let member = (members.iter())
            .find(|member| member.id != self.local_id() && !member.address.ip().is_unspecified())?;
        self.inner.platform.socket.find_source_ip(member.address)
    }

    async fn find_running_members(&self, neighbors: &[NodeId], rng: &mut StdRng) -> Vec<NodeId> {
        let (transport, start_time) = (self.transport(), Instant::now());
        // If the radios come up, the response of a direct peer prevents the next batch.
        transport
            .check_channel(select_direct_peers(neighbors))
            .await;
        let mut direct_peers = select_direct_peers(neighbors).iter().cycle();
        'search: for _ in 0..PASS_COUNT {
            for peers in (transport.list_sweep_targets(neighbors, rng)).chunks(BATCH_SIZE) {
                transport.send_pings(direct_peers.next());
                sleep(DIRECT_RESPONSE_TIMEOUT).await;
                if self.has_heard_member_since(start_time) {
                    break 'search;
                }
                transport.send_pings(peers);
                sleep(BATCH_INTERVAL - DIRECT_RESPONSE_TIMEOUT).await;
            }
            sleep(RESPONSE_TIMEOUT).await;
        }
        transport.peers().list_senders_since(start_time)
    }

    /// Ends the isolation. The periodic comparison asks a sender only once.
    async fn query_any_member(&self, peers: &[NodeId]) {
        let digest = self.lock_state().records.compute_confirmed_digest();
        let query_peer = |peer: &NodeId| self.query_changes(*peer, digest, RetryPolicy::PERSISTENT);
        let mut queries =
            FuturesUnordered::from_iter(peers.iter().take(QUERIED_PEER_COUNT).map(query_peer));
        while let Some(result) = queries.next().await {
            if result.is_some() {
                return;
            }
        }
    }
}
