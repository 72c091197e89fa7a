//! Pings all members for an isolated box whose address has changed. The others may have new
//! addresses too, and only a few distant ones their listed address.
//!
//! Under 802.11s, the channel carries the searches of only a few dozen boxes, and an outage of all
//! radios isolates every box. So isolation alone starts no search.
//! See journal/bugs/P81-few-distant-members.md.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_control::backoff::Backoff;
use kvmesh_control::reconcile::{Message, select_direct_peers};
use kvmesh_core::identity::NodeId;
use kvmesh_records::SetKind;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, timeout};

use super::calls::RetryPolicy;
use super::comparison::Comparer;
use super::replica::RecordReplica;

/// Outlasts the path discoveries of 1,000 boxes.
const MIN_ISOLATION: Duration = Duration::from_secs(50);
/// A box that hears a neighbor is on a congested or recovering channel, which a search would load.
const MIN_NEIGHBOR_SILENCE: Duration = Duration::from_secs(30);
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

pub(super) struct AddressSearch {
    pub replica: Arc<RecordReplica>,
    pub comparer: Arc<Comparer>,
}

impl AddressSearch {
    /// Returns the neighbors, unless this box has reason to expect a response without a search.
    fn plan_search(&self) -> Option<Vec<NodeId>> {
        let state = self.replica.lock_state();
        let (peers, neighbors) = (&state.link_table.peers, state.link_table.nearby_peers());
        let was_heard = |id| peers.get_status(id).was_heard_within(MIN_NEIGHBOR_SILENCE);
        let is_needed = state.reconciler.contact().is_isolated()
            && state.reconciler.contact().contact_time().elapsed() >= MIN_ISOLATION
            && !neighbors.iter().any(was_heard);
        is_needed.then(|| neighbors.to_vec())
    }

    /// If all boxes but one were renumbered, each must find that one by itself.
    pub(super) async fn search_after_address_changes(self) {
        // The address with which this box last reached a member.
        let mut contact_ip = None;
        let mut next_search_time = Instant::now();
        loop {
            let (ip, poll_time) = (self.find_source_ip(), Instant::now());
            let has_moved = ip.zip(contact_ip).is_some_and(|(ip, other)| ip != other);
            if has_moved {
                if poll_time >= next_search_time
                    && let Some(neighbors) = self.plan_search()
                {
                    next_search_time = poll_time + SEARCH_INTERVAL;
                    let mut rng = self.replica.platform.fork_rng();
                    let senders = self.find_running_members(&neighbors, &mut rng).await;
                    let _ = timeout(QUERY_TIMEOUT, self.query_any_member(&senders)).await;
                }
                let isolation = self
                    .replica
                    .lock_state()
                    .reconciler
                    .contact()
                    .contact_time()
                    .elapsed();
                (self
                    .replica
                    .sleep_with_jitter(Backoff::ADDRESS_SEARCH.compute_interval_after(isolation)))
                .await;
            } else {
                sleep(ADDRESS_POLL_INTERVAL).await;
            }
            if self
                .replica
                .lock_state()
                .reconciler
                .contact()
                .contact_time()
                >= poll_time
            {
                if has_moved {
                    // That search exchanges addresses until this box can list its own.
                    self.replica.lock_state().reconcile(Message::LinksLost);
                }
                contact_ip = ip;
            }
        }
    }

    fn find_source_ip(&self) -> Option<IpAddr> {
        let members = self.replica.get_members();
        let member = (members.iter()).find(|member| {
            member.id != self.replica.local_id && !member.address.ip().is_unspecified()
        })?;
        self.replica.platform.socket.find_source_ip(member.address)
    }

    async fn find_running_members(&self, neighbors: &[NodeId], rng: &mut StdRng) -> Vec<NodeId> {
        let (transport, start_time) = (&self.replica.transport, Instant::now());
        // If the radios come up, the response of a direct peer prevents the next batch.
        transport
            .check_channel(select_direct_peers(neighbors))
            .await;
        let mut direct_peers = select_direct_peers(neighbors).iter().cycle();
        'search: for _ in 0..PASS_COUNT {
            for peers in (transport.list_sweep_targets(neighbors, rng)).chunks(BATCH_SIZE) {
                transport.send_pings(direct_peers.next());
                sleep(DIRECT_RESPONSE_TIMEOUT).await;
                if !transport.peers().list_senders_since(start_time).is_empty() {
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
        let query_peer = |peer: &NodeId| {
            self.comparer
                .compare_with(*peer, SetKind::Roster, RetryPolicy::PERSISTENT)
        };
        let mut queries =
            FuturesUnordered::from_iter(peers.iter().take(QUERIED_PEER_COUNT).map(query_peer));
        while let Some(result) = queries.next().await {
            if result.is_some() {
                return;
            }
        }
    }
}
