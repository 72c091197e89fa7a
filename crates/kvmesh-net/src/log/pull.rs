//! Downloads the entries that only a peer has.

use std::sync::atomic::Ordering;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::currency::WithAges;
use kvmesh_log::sync::{IdRange, ListResponse, PeerState, Request};
use kvmesh_log::{EntryId, Register};
use tokio::time::{Instant, sleep, timeout};

use super::calls::CallPolicy;
use super::entry_source::EntrySource;
use super::handle::Log;
use crate::pull::{PullSource, download_listing, fetch_items};

/// An entry that a peer drops after listing it was replaced by one that the listing may omit.
const MAX_PASS_COUNT: usize = 3;
/// How long a merge waits for another one's download, which may be slow or withheld.
const SHARED_DOWNLOAD_TIMEOUT: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Log {
    /// Returns `Some` once this box has every entry that `peer` had after the call began, except
    /// those that it does not admit. That takes one round trip if the two are equal. Returns `None`
    /// after about 6 s of silence. The future may be dropped.
    pub async fn merge_with(&self, peer: NodeId) -> Option<PeerState> {
        self.merge_since(peer, self.count_started_merges()).await
    }

    /// Like [`Self::merge_with`], with more attempts in less time.
    pub(crate) async fn probe_peer(&self, peer: NodeId) -> Option<PeerState> {
        self.share_merge(peer, self.count_started_merges(), CallPolicy::PROBE)
            .await
    }

    pub(super) fn count_started_merges(&self) -> u64 {
        self.inner.merges.started_count.load(Ordering::Relaxed)
    }

    /// Like [`Self::merge_with`], but a voter's merge also counts if it began before this call, and
    /// after [`Self::count_started_merges`] returned `first_number`.
    pub(super) async fn merge_since(&self, peer: NodeId, first_number: u64) -> Option<PeerState> {
        self.share_merge(peer, first_number, CallPolicy::READ).await
    }

    async fn share_merge(
        &self,
        peer: NodeId,
        first_number: u64,
        first_policy: CallPolicy,
    ) -> Option<PeerState> {
        if peer == self.local_id() {
            return Some(self.get_peer_state());
        }
        let merges = &self.inner.merges;
        let earlier_count = self.count_started_merges();
        let _guard = merges.locks.lock_key(peer).await;
        if let Some(&(number, result)) = merges.results.lock().get(&peer)
            && (number >= earlier_count
                || (number >= first_number
                    && result.is_some_and(|state| state.is_voter && !state.is_asking_witnesses)))
        {
            return result;
        }
        let number = merges.started_count.fetch_add(1, Ordering::Relaxed);
        let result = self
            .pull_entries(peer, first_policy, CallPolicy::CONTINUED_READ)
            .await;
        merges.results.lock().insert(peer, (number, result));
        result
    }

    /// Like [`Self::merge_with`], but yields to congestion and to the pacing of first contacts.
    pub async fn merge_in_background(&self, peer: NodeId) -> Option<PeerState> {
        if peer == self.local_id() {
            return Some(self.get_peer_state());
        }
        self.pull_entries(peer, CallPolicy::BACKGROUND_READ, CallPolicy::NEARBY)
            .await
    }

    /// Merges with `peer`, and waits while it is delivering blobs.
    pub(crate) async fn download_all_from(&self, peer: NodeId) -> Option<()> {
        let policy = CallPolicy::CONTINUED_READ;
        self.pull_entries(peer, policy, policy).await?;
        while self.lock_replica().downloads.is_downloading_from(&peer) {
            sleep(POLL_INTERVAL).await;
        }
        Some(())
    }

    /// Returns `Some` once this box has the closures of `peer`. Unlike a merge, it needs no blob that
    /// the revocation gate withholds. `is_awaited` tells that a command or a join waits for it.
    pub(crate) async fn pull_roster(
        &self,
        peer: NodeId,
        is_awaited: bool,
        on_page: &(dyn Fn() + Sync),
    ) -> Option<()> {
        let policy = match is_awaited {
            true => CallPolicy::CONTINUED_READ,
            false => CallPolicy::ROSTER,
        };
        let mut source = EntrySource::new(self, peer, policy);
        source.on_roster_page = Some(on_page);
        let root = source.request_listings(&[IdRange::default()]).await?;
        let is_complete = download_listing(&source, root).await;
        source.insert_batch();
        is_complete?.then_some(())
    }

    /// The first request follows `first_policy`, and the others `policy`.
    pub(super) async fn pull_entries(
        &self,
        peer: NodeId,
        first_policy: CallPolicy,
        policy: CallPolicy,
    ) -> Option<PeerState> {
        for pass_index in 0..MAX_PASS_COUNT {
            let root_policy = if pass_index == 0 {
                first_policy
            } else {
                policy
            };
            let request_time = Instant::now();
            let WithAges {
                response: root,
                ages,
            } = self
                .request_listing(peer, IdRange::default(), root_policy)
                .await?;
            let (state, summary) = (root.state, root.summary.clone());
            // A read finds the same entries at most members, and one download suffices.
            let guard = if policy.is_urgent() && root.listing.is_some() {
                let max_wait = SHARED_DOWNLOAD_TIMEOUT + self.transport().get_loss_timeout(&peer);
                (timeout(max_wait, self.inner.merges.download_lock.lock()).await).ok()
            } else {
                None
            };
            let is_covered = self.lock_replica().machine.has_had_digest(&summary.digest);
            let source = EntrySource::new(self, peer, policy);
            source.begin_merge(root.summary, guard);
            let list_count = self.read(Register::count_lists);
            let is_complete = match root.listing.filter(|_| !is_covered) {
                Some(listing) => download_listing(&source, vec![listing]).await,
                None => Some(true),
            };
            source.insert_batch();
            if is_complete? {
                // A kept name that has arrived before its list was refused.
                if pass_index == 0
                    && self.lock_replica().machine.digest() != summary.digest
                    && self.read(Register::count_lists) != list_count
                {
                    continue;
                }
                let mut replica = self.lock_replica();
                replica.handle_summary(peer, &summary, &[]);
                replica.machine.record_listing(peer, summary.digest);
                drop(replica);
                self.handle_ages(&peer, &summary, ages, request_time);
                self.inner.driver_wakeup.notify_one();
                return Some(state);
            }
        }
        None
    }

    pub(super) async fn request_listing(
        &self,
        peer: NodeId,
        range: IdRange,
        policy: CallPolicy,
    ) -> Option<WithAges<ListResponse>> {
        let summary = self.create_summary(peer);
        self.call_peer(peer, &Request::List { summary, range }, policy)
            .await
    }

    /// Downloads the entries `ids`, which a push of `peer` has offered.
    pub(super) async fn fetch_offered_entries(&self, peer: NodeId, ids: &[EntryId]) -> Option<()> {
        let source = EntrySource::new(self, peer, self.select_policy(&peer));
        let result = fetch_items(&source, ids.to_vec()).await;
        source.insert_batch();
        result
    }
}
