//! The handle through which the rest of a box reads the log and appends to it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::decode;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::currency::{LogAges, WithAges};
use kvmesh_log::sync::{PeerState, Request, Summary};
use kvmesh_log::{BlobRef, Entry, InsertError, Insertion, Key, Register, ZoneId, roster};
use kvmesh_platform::Platform;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::currency::CurrencyMonitor;
use super::directory::MemberDirectory;
use super::publications::PublicationState;
use super::replica::{Replica, Topology, get_time};
use super::segments::Segments;
use super::task_state::{
    EncodingCache, PendingPushes, SharedMerges, StoreQueues, StoredLog, TemplateTexts, WitnessCheck,
};
use super::withholding::WithheldTexts;
use crate::transport::{MIN_PROTOCOL_VERSION, Service, Transport};

#[derive(Debug, thiserror::Error)]
pub enum AppendError {
    #[error("log entry refused: {0}")]
    Refused(#[from] InsertError),
    /// The entries are in effect and spread, and the write is repeated.
    #[error("cannot write the log to flash: {0}")]
    Unsaved(#[from] io::Error),
}

#[derive(Clone)]
pub struct Log {
    pub(super) inner: Arc<Inner>,
}

pub(super) struct Inner {
    pub platform: Platform,
    pub transport: Transport,
    pub directory: Arc<dyn MemberDirectory>,
    pub currency: CurrencyMonitor,
    pub local_id: NodeId,
    pub operator_key: PublicKey,
    pub zone: ZoneId,
    /// Never held during a call into the directory or the transport.
    pub replica: Mutex<Replica>,
    pub segments: tokio::sync::Mutex<Segments>,
    pub encodings: tokio::sync::Mutex<EncodingCache>,
    pub pending_pushes: Mutex<PendingPushes>,
    pub publications: PublicationState,
    pub merges: SharedMerges,
    pub witness_check: Mutex<WitnessCheck>,
    pub store_queues: Mutex<StoreQueues>,
    pub template_texts: TemplateTexts,
    pub withheld_texts: Mutex<WithheldTexts>,
    /// One channel per subscriber, because a channel wakes its receivers in random order.
    subscribers: Mutex<Vec<watch::Sender<()>>>,
    pub driver_wakeup: Notify,
    pub saver_wakeup: Notify,
}

impl Log {
    /// Starts to replicate what [`StoredLog::load`] has read.
    pub(crate) fn start(
        platform: &Platform,
        transport: &Transport,
        directory: Arc<dyn MemberDirectory>,
        currency: CurrencyMonitor,
        local_id: NodeId,
        zone: ZoneId,
        stored: StoredLog,
    ) -> Self {
        let members = directory.list_members();
        let mut replica = Replica::new(stored.blobs, members, platform.fork_rng());
        let withheld_texts = WithheldTexts::new(local_id, &stored.entries).into();
        replica.restore_entries(stored.entries);
        replica.update_flash_state(&stored.segments);
        let inner = Inner {
            platform: platform.clone(),
            transport: transport.clone(),
            directory,
            currency,
            local_id,
            operator_key: stored.operator_key,
            zone,
            replica: Mutex::new(replica),
            segments: stored.segments.into(),
            encodings: Default::default(),
            pending_pushes: Mutex::default(),
            publications: PublicationState::default(),
            merges: SharedMerges::default(),
            witness_check: Mutex::default(),
            store_queues: Mutex::default(),
            template_texts: TemplateTexts::default(),
            withheld_texts,
            subscribers: Mutex::default(),
            driver_wakeup: Notify::new(),
            saver_wakeup: Notify::new(),
        };
        let log = Self {
            inner: Arc::new(inner),
        };
        // A replay could make a blank card vote with the log of an earlier time.
        transport.set_idempotence_check(Service::Log, |payload| {
            !matches!(decode(payload), Ok(Request::MarkVoter(_)))
        });
        let requests = transport.receive_datagrams(Service::Log);
        platform.spawn(log.clone().serve_requests(requests));
        platform.spawn(log.clone().run_driver());
        platform.spawn(log.clone().run_saver());
        platform.spawn(log.clone().catch_up_as_member());
        platform.spawn(log.clone().retry_unread_segments());
        platform.spawn(log.clone().retry_unreadable_blobs());
        log
    }

    pub fn local_id(&self) -> NodeId {
        self.inner.local_id
    }

    pub fn operator_key(&self) -> PublicKey {
        self.inner.operator_key
    }

    pub fn zone(&self) -> ZoneId {
        self.inner.zone
    }

    pub(super) fn transport(&self) -> &Transport {
        &self.inner.transport
    }

    pub(super) fn directory(&self) -> &dyn MemberDirectory {
        &*self.inner.directory
    }

    pub(super) fn lock_replica(&self) -> MutexGuard<'_, Replica> {
        self.inner.replica.lock()
    }

    /// `read_register` must not call the log.
    pub fn read<T>(&self, read_register: impl FnOnce(&Register) -> T) -> T {
        read_register(&self.lock_replica().register)
    }

    /// The receiver is notified when the entries change, and when a blob arrives or is lost.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        #[expect(clippy::disallowed_methods, reason = "one receiver has no wake order")]
        let (sender, receiver) = watch::channel(());
        let mut subscribers = self.inner.subscribers.lock();
        subscribers.retain(|subscriber| !subscriber.is_closed());
        subscribers.push(sender);
        receiver
    }

    pub fn has_blob(&self, blob: &BlobRef) -> bool {
        self.lock_replica().has_blob(blob)
    }

    /// The last time at which any box offered the missing `blob`, to this box or to one that it has
    /// heard from. Until the first offer, that is the arrival of its entry, or this box's start.
    pub fn get_last_offer_time(&self, blob: &BlobRef) -> Option<Instant> {
        let time = self.lock_replica().downloads.get_offer_time(blob);
        time.map(Instant::from_std)
    }

    /// Downloads the missing `blob` ahead of the others, and despite congestion. With sharing off
    /// this has no effect, because no packet may depend on a request.
    pub fn expedite_blob(&self, blob: &BlobRef) {
        if self.inner.currency.is_eager() {
            return;
        }
        self.lock_replica().downloads.expedite_blob(blob);
        self.inner.driver_wakeup.notify_one();
    }

    /// Inserts `entries` with their `blobs`, spreads them, and writes them to flash. After a
    /// refusal, the admitted entries stay.
    pub async fn append(&self, entries: &[Arc<Entry>], blobs: &[Bytes]) -> Result<(), AppendError> {
        let results = self.insert_entries(None, entries, blobs);
        self.save_entries(entries.iter().map(|entry| entry.id()))
            .await?;
        self.repair_blobs(blobs).await?;
        results
            .into_iter()
            .try_for_each(|result| result.map(drop))?;
        Ok(())
    }

    /// Inserts the `entries` and `blobs` that stand for records on this box's flash.
    pub(crate) fn import_entries(&self, entries: Vec<Arc<Entry>>, blobs: &[Bytes]) {
        self.lock_replica().import_entries(entries, blobs);
        self.notify_change();
    }

    /// False for a log that began on a blank card or has lost entries, until [`Self::mark_voter`].
    pub fn is_voter(&self) -> bool {
        self.lock_replica().is_voter
    }

    pub fn is_save_failing(&self) -> bool {
        self.lock_replica().is_save_failing
    }

    pub(crate) fn get_peer_state(&self) -> PeerState {
        let current_duration = self.inner.currency.get_current_duration();
        let has_verified_log =
            (self.inner.currency).access_tracker(|tracker, _| tracker.freshness.has_verified_log());
        let is_asking_witnesses = *self.inner.witness_check.lock() == WitnessCheck::Running;
        let replica = self.lock_replica();
        PeerState {
            is_voter: replica.is_voter,
            is_save_failing: replica.is_save_failing,
            has_unread_segment: replica.has_unread_segment,
            is_asking_witnesses,
            has_verified_log,
            current_duration,
        }
    }

    /// Returns what a comparison with `peer` carries.
    pub(crate) fn create_summary(&self, peer: NodeId) -> Summary {
        self.lock_replica().create_summary(peer)
    }

    /// Pulls the entries and blobs that only `peer` has.
    pub(crate) fn handle_summary(&self, peer: NodeId, summary: &Summary) {
        self.lock_replica().handle_summary(peer, summary, &[]);
        self.inner.driver_wakeup.notify_one();
    }

    /// `response` has the summary of this log for `peer`.
    pub(crate) fn attach_ages<T>(&self, peer: &NodeId, response: T) -> WithAges<T> {
        let version = self.transport().get_protocol_version(peer);
        let ages = (version > Some(MIN_PROTOCOL_VERSION)).then(|| self.inner.currency.get_ages());
        WithAges { response, ages }
    }

    /// Adopts the `ages` of `peer` if this box lacks nothing of its `summary`, which has answered a
    /// request of `request_time`. Otherwise a pull follows, which has them too.
    pub(crate) fn handle_ages(
        &self,
        peer: &NodeId,
        summary: &Summary,
        ages: Option<LogAges>,
        request_time: Instant,
    ) {
        let is_covered = self.lock_replica().machine.covers(peer, &summary.digest);
        let ages = ages.filter(|_| is_covered).unwrap_or_default();
        (self.inner.currency)
            .update_freshness(|freshness| freshness.record_ages(ages, request_time.into_std()));
    }

    /// Call after a change of the member list.
    pub(crate) fn refresh_members(&self) {
        let members = self.directory().list_members();
        let has_changed = {
            let mut replica = self.lock_replica();
            // In a site with zones, a template's origins depend on the members.
            let affects_origins = !replica.has_members(&members)
                && !(replica.register.list_heads(&Key::Zone(self.zone()))).is_empty();
            replica.set_members(members) || affects_origins
        };
        if has_changed {
            self.notify_change();
        }
    }

    /// Returns a result for each of `entries`. `source` is the peer that has sent them.
    pub(super) fn insert_entries(
        &self,
        source: Option<NodeId>,
        entries: &[Arc<Entry>],
        blobs: &[Bytes],
    ) -> Vec<Result<Insertion, InsertError>> {
        self.refresh_members();
        let mut topology = self.get_topology();
        if source.is_some() {
            let (tree, count) = (self.publications().tree.lock(), topology.member_count);
            tree.prune_links(&mut topology.links, entries, count, get_time());
        }
        let results = self
            .lock_replica()
            .insert_entries(source, entries, blobs, &topology);
        let is_added = |result: &Result<_, _>| matches!(result, Ok(Insertion::Added { .. }));
        // After a power cut, a box must still list the members on which it has confirmed a change.
        let operator_entries: Vec<_> = std::iter::zip(entries, &results)
            .filter(|(entry, result)| is_added(result) && entry.body().key.get_author().is_none())
            .map(|(entry, _)| entry)
            .collect();
        if !operator_entries.is_empty() {
            self.directory().start_record_save();
            self.record_operator_entries(&operator_entries, topology.member_count);
        }
        if !blobs.is_empty() || results.iter().any(is_added) {
            self.notify_change();
        }
        results
    }

    fn get_topology(&self) -> Topology {
        Topology {
            links: self.directory().list_working_links(),
            member_count: self.directory().list_members().len(),
        }
    }

    pub(super) fn notify_change(&self) {
        self.directory()
            .apply_closures(&self.read(roster::list_closures));
        self.inner.driver_wakeup.notify_one();
        self.inner.saver_wakeup.notify_one();
        let mut subscribers = self.inner.subscribers.lock();
        subscribers.retain(|subscriber| subscriber.send(()).is_ok());
    }
}
