//! Carries out the pushes and pulls of records that the sync machines plan.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::protocol::{
    Announcement, ListResponse, MAX_CHUNK_BYTES, MAX_RANGE_COUNT, Request,
};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{IdRange, Listing, Offer, Transmit};
use kvmesh_records::{MAX_RECORD_BYTES, Record, RecordId, SetKind, Topic, Urgency};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::calls::RetryPolicy;
use super::replica::RecordReplica;
use crate::log::Log;
use crate::pull::{PullSource, download_listing, fetch_items};

pub const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An immediate record crosses all links within a second, before any box has measured a delay. On
/// slow links, larger copies of it fill the queues for 10 s.
const MAX_IMMEDIATE_INLINE_BYTES: usize = 600;
/// A push over a link that was silent for this long asks for a response, to notice a failure.
const LINK_SILENCE_TIMEOUT: Duration = Duration::from_secs(900);
/// With this many working links, peers rarely miss all unacknowledged pushes of a record.
const REDUNDANT_LINK_COUNT: usize = 4;
/// A box that missed a few minutes lacks fewer records, and one that is joining lacks more.
const BULK_RECORD_COUNT: usize = 100;
/// The silence of a peer that was heard within this time counts as loss.
const RUNNING_PEER_PERIOD: Duration = Duration::from_secs(30);

/// One set of one peer.
struct RecordSource<'a> {
    replica: &'a RecordReplica,
    peer: NodeId,
    set: SetKind,
    /// `None` for a pull that no command and no join waits for.
    policy: Option<RetryPolicy>,
    /// An estimate from the listings and offers so far.
    missing_count: AtomicUsize,
    has_timed_out: AtomicBool,
}

impl RecordSource<'_> {
    async fn call<T: serde::de::DeserializeOwned>(&self, request: &Request) -> Option<T> {
        let policy = self.policy.unwrap_or_else(|| self.select_policy(request));
        let response = self.replica.call_peer(self.peer, request, policy).await;
        (self.has_timed_out).fetch_or(response.is_none(), Ordering::Relaxed);
        response
    }

    fn select_policy(&self, request: &Request) -> RetryPolicy {
        let state = &mut *self.replica.lock_state();
        let has_synced_peer = state.reconciler.gate().has_synced_peer();
        let is_large_record = matches!(request, Request::Get { offset, .. } if *offset as usize > MAX_CHUNK_BYTES / 2);
        if self.set == SetKind::Revocations && !has_synced_peer {
            RetryPolicy::PERSISTENT
        } else if self.set.is_revoking() {
            RetryPolicy::NORMAL.with_urgency(true)
        } else if self.missing_count.load(Ordering::Relaxed) >= BULK_RECORD_COUNT
            || (is_large_record && state.expedited_limiter.try_spend((), 1.0))
        {
            RetryPolicy::EXPEDITED
        } else {
            RetryPolicy::NORMAL
        }
    }
}

impl PullSource for RecordSource<'_> {
    type Id = RecordId;
    const MAX_ITEM_BYTES: usize = MAX_RECORD_BYTES;
    const MAX_RANGE_COUNT: usize = MAX_RANGE_COUNT;

    fn get_window_size(&self) -> usize {
        1
    }

    fn compare_listing(
        &self,
        listing: &Listing<RecordId>,
        range: IdRange,
    ) -> (Vec<RecordId>, Vec<IdRange>) {
        let state = &mut *self.replica.lock_state();
        let list_ids = |ids| state.records.list_ids(self.set, ids);
        let (ids, mut ranges) = listing.compare(&list_ids, range);
        if let Listing::Ids(listed_ids) = listing {
            let machine = state.sync.get_machine(self.set);
            machine.handle_offer(self.peer, listed_ids, |_| false);
        }
        // Concurrent pulls then rarely request the same records.
        ranges.shuffle(&mut state.rng);
        self.missing_count.fetch_add(ids.len(), Ordering::Relaxed);
        (ids, ranges)
    }

    fn retain_missing(&self, ids: &mut Vec<RecordId>) {
        let state = self.replica.lock_state();
        ids.retain(|id| state.needs_record(id));
    }

    async fn request_listings(&self, ranges: &[IdRange]) -> Option<Vec<Listing<RecordId>>> {
        let request = Request::List {
            set: self.set,
            ranges: ranges.to_vec(),
        };
        let ListResponse(listings) = self.call(&request).await?;
        Some(listings)
    }

    async fn request_page(&self, ids: &[RecordId], prefix: &[u8]) -> Option<Bytes> {
        let request = Request::Get {
            ids: ids.to_vec(),
            offset: prefix.len() as u32,
        };
        let page = self.call(&request).await?;
        self.replica.record_progress(self.set);
        Some(page)
    }

    async fn accept_items(&self, items: &[(RecordId, Bytes)]) -> Option<usize> {
        let encodings: Vec<_> = items.iter().map(|(_, encoded)| encoded.clone()).collect();
        let mut state = self.replica.lock_state();
        let ids = state.receive_records(self.peer, &encodings.concat());
        ids.iter()
            .eq(items.iter().map(|(id, _)| id))
            .then_some(())?;
        Some(ids.iter().filter(|id| !state.needs_record(id)).count())
    }
}

impl RecordReplica {
    pub(super) fn is_peer_running(&self, peer: &NodeId) -> bool {
        (self.transport.peers().get_status(peer)).was_heard_within(RUNNING_PEER_PERIOD)
    }

    pub(super) async fn run_transmit(
        self: Arc<Self>,
        log: Log,
        set: SetKind,
        transmit: Transmit<RecordId>,
    ) {
        let result = match transmit {
            Transmit::Push { peer, ref ids } => self.push_records(peer, set, ids).await,
            Transmit::List { peer } => self.pull_set(&log, peer, set, None).await,
            Transmit::Fetch { peer, ref ids } => {
                let mut source = self.create_source(peer, set, None);
                source.missing_count = ids.len().into();
                let mut ids = ids.clone();
                ids.shuffle(&mut self.lock_state().rng);
                let result = fetch_items(&source, ids).await;
                if source.has_timed_out.into_inner() {
                    self.lock_state().record_failure(&peer);
                }
                result
            }
        };
        let state = &mut *self.lock_state();
        (state.sync).finish_transmit(set, &transmit, result.is_some(), Instant::now());
        state.driver_wakeup.notify_one();
    }

    fn record_progress(&self, set: SetKind) {
        let sync = &mut self.lock_state().sync;
        sync.get_machine(set)
            .record_progress(Instant::now().into_std());
    }

    fn create_source(
        &self,
        peer: NodeId,
        set: SetKind,
        policy: Option<RetryPolicy>,
    ) -> RecordSource<'_> {
        RecordSource {
            replica: self,
            peer,
            set,
            policy,
            missing_count: 0.into(),
            has_timed_out: false.into(),
        }
    }

    /// Downloads the records of `set` that only `peer` has.
    pub(super) async fn pull_set(
        &self,
        log: &Log,
        peer: NodeId,
        set: SetKind,
        policy: Option<RetryPolicy>,
    ) -> Option<()> {
        if set == SetKind::Roster {
            let on_page = || self.record_progress(set);
            return log.pull_roster(peer, policy.is_some(), &on_page).await;
        }
        let source = self.create_source(peer, set, policy);
        let is_complete = match source.request_listings(&[IdRange::default()]).await {
            Some(root) => download_listing(&source, root).await,
            None => None,
        };
        if source.has_timed_out.into_inner() && policy.is_none() {
            self.lock_state().record_failure(&peer);
        }
        // Members replace their records all the time, and push the new versions.
        (is_complete? || !set.is_revoking()).then_some(())
    }

    /// Sends small records inline. Otherwise `peer` gets their IDs, and downloads each from one link only.
    async fn push_records(
        self: &Arc<Self>,
        peer: NodeId,
        set: SetKind,
        ids: &[RecordId],
    ) -> Option<()> {
        let (request, policy) = {
            let state = &mut *self.lock_state();
            let link = state.link_table.links.get(&peer);
            (set.is_revoking() || (link?.is_up() && state.admit_exchange(&peer))).then_some(())?;
            let records = ids.iter().filter_map(|id| state.records.get_by_id(id));
            let records: Vec<_> = records.collect();
            if records.is_empty() {
                return Some(());
            }
            let table = &state.link_table;
            let request = Request::Push {
                is_selected: table.is_selected(&peer),
                set,
                offer: create_offer(set, &records),
            };
            // A box that misses a member's update gets it over its other links, and acknowledgements
            // would double the packets.
            let is_redundant = records.iter().all(|record| is_routine_update(record))
                && table.links.values().filter(|link| link.is_up()).count() >= REDUNDANT_LINK_COUNT
                && (table.peers.get_status(&peer)).was_heard_within(LINK_SILENCE_TIMEOUT);
            let policy = match set.is_revoking() {
                _ if is_redundant => None,
                // The ring also carries a revocation to distant peers.
                true => Some(RetryPolicy::NORMAL.with_urgency(!table.is_distant(&peer))),
                false if table.is_redundant(&peer) => Some(RetryPolicy::REDUNDANT),
                false => Some(RetryPolicy::NORMAL),
            };
            (request, policy)
        };
        let Some(policy) = policy else {
            self.send_request(peer, &request);
            return Some(());
        };
        let response = self.call_peer(peer, &request, policy).await;
        match response {
            Some(()) => self.lock_state().sync_if_recovered(&peer),
            None => self.lock_state().record_failure(&peer),
        }
        response
    }

    /// Notes that `peer` has the announced advertisements, and downloads those that this box lacks.
    pub(super) fn receive_announcements(&self, peer: NodeId, announcements: &[Announcement]) {
        let ids = announcements.iter().map(|announcement| announcement.id);
        (self.lock_state()).receive_offer(peer, SetKind::MemberRecords, Offer::Ids(ids.collect()));
    }

    pub(super) async fn wait_for_downloads(&self, ids: impl IntoIterator<Item = &RecordId>) {
        for id in ids {
            while self.lock_state().sync.is_announced(id) {
                sleep(DOWNLOAD_POLL_INTERVAL).await;
            }
        }
    }
}

fn create_offer(set: SetKind, records: &[&Arc<Record>]) -> Offer<RecordId> {
    let is_immediate = |record: &&Arc<Record>| record.header.urgency == Urgency::Immediate;
    let max_bytes = match !set.is_revoking() && records.iter().any(is_immediate) {
        true => MAX_IMMEDIATE_INLINE_BYTES,
        false => MAX_CHUNK_BYTES,
    };
    // With the length of each.
    let size_bytes: usize = records.iter().map(|record| record.encoded.len() + 2).sum();
    match size_bytes <= max_bytes {
        true => Offer::Entries(
            records
                .iter()
                .map(|record| record.encoded.clone())
                .collect(),
        ),
        false => Offer::Ids(records.iter().map(|record| record.id).collect()),
    }
}

/// An advertisement, evidence without a deadline, or a member's new address or fingerprint.
fn is_routine_update(record: &Record) -> bool {
    match record.header.key.topic {
        Topic::Membership => record.header.version > 1,
        Topic::Member(kvmesh_records::MemberTopic::TemplateAdvertisement) => true,
        _ => record.header.urgency != Urgency::Immediate,
    }
}
