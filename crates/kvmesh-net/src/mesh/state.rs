//! A box's records and links, and what follows from accepting a record. No I/O happens here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_control::links::{Link, LinkTable};
use kvmesh_control::reconcile::{ChannelState, Message, Reconciler, ReconcilerInput};
use kvmesh_control::record_sync::RecordSync;
use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::digest::Fingerprint;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_log::sync::Offer;
use kvmesh_platform::rate_limiter::RateLimiter;
use kvmesh_platform::timing::{add_jitter, advance_deadline};
use kvmesh_records::{
    Admission, Closure, Content, Credentials, InsertError, MemberRecord, MeshError, OwnRecords,
    Record, RecordId, RecordKey, RecordSet, SetKind, Topic, Urgency,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::broadcast::state::BroadcastState;
use crate::gateway::{FormerMembers, ZoneBoundary};
use crate::log::CurrencyMonitor;

/// A box has lost its links if one fails and none was heard from for this long.
const LINK_LOSS_SILENCE: Duration = Duration::from_secs(15);
const MEMBERSHIP_SAVE_DELAY: Duration = Duration::from_secs(10);
const MEMBER_RECORD_SAVE_DELAY: Duration = Duration::from_secs(300);
const LINK_SELECTION_DELAY: Duration = Duration::from_secs(5);
/// Records that wait for the record that authorizes them.
const MAX_DEFERRED_RECORD_COUNT: usize = 32;
/// In pages. An occasional large record, such as a trending text, spreads fast, and a stream of
/// them cannot saturate slow links.
const EXPEDITED_LIMIT: BudgetLimit = BudgetLimit {
    burst: 12.0,
    refill_per_s: 0.05,
};

#[derive(Clone)]
pub struct MeshConfig {
    pub credentials: Credentials,
    /// Tried in turn while the box knows no reachable member.
    pub join_addresses: Vec<SocketAddr>,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug)]
pub enum MeshChange {
    /// The member joined, changed its address or fingerprint, or was revoked.
    Member(NodeId),
    PublishedTemplates,
    /// Includes this box's own records. Loaded records cause no change. The body is empty if the
    /// record was removed, with its signer or for lack of space.
    Record(MemberRecord),
}

pub struct State {
    pub own_records: OwnRecords,
    pub local_id: NodeId,
    pub records: RecordSet,
    pub link_table: LinkTable,
    pub sync: RecordSync,
    /// Links are selected once the join has measured some members.
    pub is_joining: bool,
    /// Whether this process has had all members of some peer.
    pub has_synced: bool,
    /// Whether a join of this process had to repeat its packets.
    pub has_lossy_join_path: bool,
    pub rng: StdRng,
    pub unsaved_ids: BTreeSet<RecordId>,
    /// Closures, templates and names of earlier releases that the log has yet to write to flash.
    pub unimported_records: BTreeMap<RecordId, Arc<Record>>,
    pub save_deadline: Option<Instant>,
    /// If the records shrink below this size, the files are compacted at once.
    pub min_current_bytes: usize,
    pub selection_deadline: Option<Instant>,
    pub reconciler: Reconciler,
    /// At the last periodic comparison.
    pub compared_member_digest: u64,
    pub periodic_packet_count: u64,
    pub currency: CurrencyMonitor,
    pub expedited_limiter: RateLimiter,
    /// Wakes the task that acts on the deadlines.
    pub driver_wakeup: Arc<Notify>,
    pub subscribers: Vec<mpsc::UnboundedSender<MeshChange>>,
    /// Peers that lost their membership and may still have a session.
    pub removed_peers: Vec<NodeId>,
    /// Peers that push to this box, although neither end selects their link.
    pub unlinked_peers: BTreeSet<NodeId>,
    /// The invitations of peers that were authorized by certificate and are not listed yet.
    pub unlisted_peers: BTreeMap<NodeId, PublicKey>,
    /// The last peers whose certificate is of an invitation that was closed without them.
    pub excluded_peers: VecDeque<NodeId>,
    pub former_members: Arc<FormerMembers>,
    deferred_records: VecDeque<Arc<Record>>,
    pub admission: Admission,
    pub broadcast: BroadcastState,
    pub zone_boundary: Arc<ZoneBoundary>,
}

impl State {
    pub fn new(config: &MeshConfig, records: RecordSet, mut rng: StdRng) -> Self {
        let credentials = config.credentials.clone();
        let local_id = credentials.key_pair.public_key();
        let is_join_pending =
            !config.join_addresses.is_empty() && records.members().keys().all(|id| *id == local_id);
        let currency = CurrencyMonitor::new(records.members().len(), StdRng::from_rng(&mut rng));
        Self {
            zone_boundary: ZoneBoundary::new(&credentials),
            own_records: OwnRecords::new(credentials, &records),
            reconciler: Reconciler::new(
                Instant::now(),
                local_id,
                records.members().len(),
                is_join_pending,
                &mut rng,
            ),
            local_id,
            sync: RecordSync::new(&records, &mut rng),
            compared_member_digest: 0,
            records,
            link_table: LinkTable::default(),
            is_joining: false,
            has_synced: false,
            has_lossy_join_path: false,
            rng,
            unsaved_ids: BTreeSet::new(),
            unimported_records: BTreeMap::new(),
            save_deadline: None,
            min_current_bytes: 0,
            selection_deadline: None,
            periodic_packet_count: 0,
            currency,
            expedited_limiter: RateLimiter::new(EXPEDITED_LIMIT),
            driver_wakeup: Arc::default(),
            subscribers: Vec::new(),
            removed_peers: Vec::new(),
            unlinked_peers: BTreeSet::new(),
            unlisted_peers: BTreeMap::new(),
            excluded_peers: VecDeque::new(),
            former_members: Arc::default(),
            deferred_records: VecDeque::new(),
            admission: Admission::default(),
            broadcast: BroadcastState::default(),
        }
    }

    /// Signs the next version of one of this box's slots, unless the body is unchanged.
    pub fn publish(
        &mut self,
        topic: Topic,
        slot: u128,
        body: Bytes,
        urgency: Urgency,
        may_withhold: bool,
    ) -> Result<(), MeshError> {
        let key = RecordKey {
            topic,
            signer: self.local_id,
            slot,
        };
        let record = (self.own_records).sign_update(&self.records, key, body, urgency)?;
        if self.records.get_by_id(&record.id).is_none() {
            if may_withhold {
                self.broadcast.withhold_new_record(&record, &self.records);
            }
            self.insert(&record, None)?;
        }
        self.own_records.register_publication(record);
        Ok(())
    }

    pub fn needs_record(&self, id: &RecordId) -> bool {
        self.records.get_by_id(id).is_none() && !self.admission.is_excess_membership(id)
    }

    /// Inserts the records in `offer`, or schedules their download.
    pub fn receive_offer(&mut self, peer: NodeId, set: SetKind, offer: Offer<RecordId>) {
        match offer {
            Offer::Entries(encodings) => _ = self.receive_records(peer, &encodings.concat()),
            Offer::Ids(ids) => {
                let missing_ids =
                    BTreeSet::from_iter(ids.iter().filter(|id| self.needs_record(id)));
                let machine = self.sync.get_machine(set);
                machine.handle_offer(peer, &ids, |id| missing_ids.contains(id));
                self.driver_wakeup.notify_one();
            }
        }
    }

    /// Accepts the concatenated `encoded` records from `peer`. Returns the IDs of the valid ones.
    pub fn receive_records(&mut self, peer: NodeId, encoded: &[u8]) -> Vec<RecordId> {
        let operator = self.own_records.credentials.operator;
        let mut ids = Vec::new();
        // An invalid record ends the batch, which bounds the cost of verifying it.
        for record in Record::verify_all(&operator, encoded).map_while(Result::ok) {
            ids.push(record.id);
            if record.header.key.signer != self.local_id
                && !self.admission.admit_record(&record, &self.records)
            {
                self.admission.refused_peer = Some(peer);
            } else {
                match self.insert(&record, Some(peer)) {
                    Ok(()) => self.republish_own_record(&record),
                    Err(InsertError::Outdated | InsertError::QuotaExceeded) => {}
                    Err(InsertError::Unauthorized) => self.defer_record(record.clone()),
                }
            }
            let machine = self.sync.get_machine(record.header.key.topic.get_set());
            machine.handle_offer(peer, &[record.id], |_| false);
            machine.cancel_fetches(&[record.id]);
        }
        for record in std::mem::take(&mut self.deferred_records) {
            if self.insert(&record, None) == Err(InsertError::Unauthorized) {
                self.deferred_records.push_back(record);
            }
        }
        self.restore_admitted_certificate();
        ids
    }

    fn restore_admitted_certificate(&mut self) {
        if let Some(body) = self.own_records.restore_admitted_certificate(&self.records)
            && let Err(error) = self.publish(Topic::Membership, 0, body, Urgency::Normal, false)
        {
            tracing::warn!(%error, "cannot publish the former certificate of this box");
        }
    }

    fn defer_record(&mut self, record: Arc<Record>) {
        self.deferred_records
            .retain(|deferred| deferred.id != record.id);
        if self.deferred_records.len() == MAX_DEFERRED_RECORD_COUNT {
            self.deferred_records.pop_front();
        }
        self.deferred_records.push_back(record);
    }

    fn republish_own_record(&mut self, received: &Record) {
        let key = received.header.key;
        if let Some((body, urgency)) = self.own_records.plan_republication(received)
            && let Err(error) = self.publish(key.topic, key.slot, body, urgency, false)
        {
            tracing::warn!(%error, ?key, "cannot publish a record again");
        }
    }

    /// Stores `record`, and schedules its save and its push to all links but that to `source`.
    pub fn insert(
        &mut self,
        record: &Arc<Record>,
        source: Option<NodeId>,
    ) -> Result<(), InsertError> {
        let zone = self.own_records.credentials.zone();
        if matches!(&record.content, Content::Membership(member) if member.zone != zone) {
            return Err(InsertError::Outdated);
        }
        let removed_records = self.records.insert(record)?;
        let now = Instant::now();
        self.sync.update_digests(&self.records, now);
        self.unsaved_ids.insert(record.id);
        let save_delay = match record.header.key.topic {
            _ if self.records.size_bytes() < self.min_current_bytes => Duration::ZERO,
            Topic::Membership => MEMBERSHIP_SAVE_DELAY,
            Topic::Member(_) => MEMBER_RECORD_SAVE_DELAY,
            _ => Duration::ZERO,
        };
        advance_deadline(&mut self.save_deadline, now + save_delay);
        self.handle_removals(&removed_records, Some(record.header.key));
        if let Some(urgency) = (self.broadcast).register_record(record, &removed_records) {
            self.schedule_push(record, urgency, source, !removed_records.is_empty());
        }
        self.driver_wakeup.notify_one();
        match &record.content {
            Content::Membership(member) => {
                if removed_records.is_empty() {
                    self.link_table.last_growth_time = Some(now);
                }
                let has_other_address = |removed: &Arc<Record>| matches!(&removed.content, Content::Membership(old) if old.address != member.address);
                if member.id != self.local_id && removed_records.iter().any(has_other_address) {
                    self.record_new_address(member.id);
                }
                self.unlisted_peers.remove(&member.id);
                self.schedule_link_selection();
                self.notify_subscribers(MeshChange::Member(member.id));
            }
            Content::Member(record) => self.notify_subscribers(MeshChange::Record(record.clone())),
            Content::Obsolete => {}
            Content::Revocation(_) => self.handle_exclusion(true),
        }
        Ok(())
    }

    /// Skips those of `closures` that are in effect already.
    pub fn apply_closures(&mut self, closures: &[Closure]) {
        for closure in closures {
            if let Some(removed_records) = self.records.insert_closure(closure) {
                self.sync.update_digests(&self.records, Instant::now());
                self.handle_removals(&removed_records, None);
                self.handle_exclusion(!removed_records.is_empty());
                self.restore_admitted_certificate();
                if !removed_records.is_empty() {
                    self.schedule_save();
                }
            }
        }
    }

    /// `replaced_key` is that of the record whose insertion has removed `removed_records`.
    fn handle_removals(
        &mut self,
        removed_records: &[Arc<Record>],
        replaced_key: Option<RecordKey>,
    ) {
        for removed in removed_records {
            self.unsaved_ids.remove(&removed.id);
            match &removed.content {
                _ if Some(removed.header.key) == replaced_key => {}
                Content::Membership(member) => self.remove_peer(member.id),
                Content::Member(removed) => {
                    self.notify_subscribers(MeshChange::Record(MemberRecord {
                        body: Bytes::new(),
                        ..*removed
                    }));
                }
                _ => {}
            }
        }
    }

    /// Follows a revocation or a closure. One that expels a box has a deadline.
    fn handle_exclusion(&mut self, mut expels_box: bool) {
        for (peer, invitation) in self.unlisted_peers.clone() {
            if !self.records.is_admitted(&peer, &invitation) {
                self.remove_peer(peer);
                expels_box = true;
            }
        }
        self.link_table.record_revocation(&mut self.rng);
        self.reconcile(match expels_box {
            true => Message::NewRevocation,
            false => Message::NewClosure,
        });
    }

    /// `is_update` means that `record` has replaced one.
    pub fn schedule_push(
        &mut self,
        record: &Record,
        urgency: Urgency,
        source: Option<NodeId>,
        is_update: bool,
    ) {
        let (links, member_count) = (&self.link_table, self.records.members().len());
        let now = Instant::now();
        (self.sync).schedule_push(record, urgency, source, is_update, links, member_count, now);
    }

    /// Requests to the old address of `member` may have failed, and must not wait for their retry.
    fn record_new_address(&mut self, member: NodeId) {
        self.reconcile(Message::NewAddress(member));
        if (self.link_table.links.get(&member)).is_some_and(|link| !link.is_up()) {
            self.schedule_sync(&member);
        }
    }

    fn remove_peer(&mut self, peer: NodeId) {
        self.unlisted_peers.remove(&peer);
        self.link_table.links.remove(&peer);
        self.removed_peers.push(peer);
        self.schedule_link_selection();
        self.notify_subscribers(MeshChange::Member(peer));
        // A revoked box is no longer trusted.
        self.notify_subscribers(MeshChange::PublishedTemplates);
    }

    pub fn notify_subscribers(&mut self, change: MeshChange) {
        self.subscribers
            .retain(|subscriber| subscriber.send(change.clone()).is_ok());
    }

    /// Causes a save even if no record has changed.
    pub fn schedule_save(&mut self) {
        let own_record = self.records.get_membership_record(self.local_id);
        self.unsaved_ids.extend(own_record.map(|record| record.id));
        self.save_deadline = Some(Instant::now());
        self.driver_wakeup.notify_one();
    }

    pub fn schedule_link_selection(&mut self) {
        if self.selection_deadline.is_none() {
            self.selection_deadline =
                Some(Instant::now() + add_jitter(LINK_SELECTION_DELAY, &mut self.rng));
            self.driver_wakeup.notify_one();
        }
    }

    pub fn select_links_now(&mut self) {
        self.selection_deadline = Some(Instant::now());
        self.driver_wakeup.notify_one();
    }

    pub fn schedule_sync(&mut self, peer: &NodeId) {
        if let Some(link) = self.link_table.links.get_mut(peer) {
            link.sync_deadline = Some(Instant::now());
            self.driver_wakeup.notify_one();
        }
    }

    pub fn sync_all_links(&mut self) {
        for link in self.link_table.links.values_mut() {
            link.sync_deadline = Some(Instant::now());
        }
        self.driver_wakeup.notify_one();
    }

    /// Notes a push of `peer`, which tells whether it has selected this box as a link.
    pub fn record_link_use(&mut self, peer: NodeId, is_selected: bool) {
        if !self.link_table.set_selected_by_peer(peer, is_selected) {
            // This box restarted, or its first `Unlink` was lost.
            self.unlinked_peers.insert(peer);
            self.driver_wakeup.notify_one();
        }
    }

    /// Notes a request or response from `peer`. Returns whether its link had failed.
    pub fn record_contact(&mut self, peer: &NodeId) -> bool {
        let Some(link) = self.link_table.links.get_mut(peer) else {
            return false;
        };
        let had_failed = std::mem::take(&mut link.failure_count) > 0;
        if had_failed {
            self.schedule_link_selection();
        }
        had_failed
    }

    /// Notes a message from `peer`, and repairs what its link missed if that had failed.
    pub fn sync_if_recovered(&mut self, peer: &NodeId) {
        if self.record_contact(peer) {
            self.schedule_sync(peer);
        }
    }

    pub fn record_failure(&mut self, peer: &NodeId) {
        let was_up = self.link_table.links.get(peer).is_some_and(Link::is_up);
        let may_lack_revocation =
            self.records.has_revocations() && !self.reconciler.has_acknowledged(peer);
        (self.link_table).record_failure(peer, may_lack_revocation, &mut self.rng);
        // A running peer refuses a sync until it has caught up, and a congested one drops it.
        let peers = &self.link_table.peers;
        if was_up && !peers.get_status(peer).was_heard_within(LINK_LOSS_SILENCE) {
            peers.record_timeout(*peer);
        }
        if was_up && self.link_table.is_silent(LINK_LOSS_SILENCE) {
            self.reconcile(Message::LinksLost);
        }
        self.select_links_now();
    }

    pub fn reconcile(&mut self, message: Message) {
        self.handle_message(message);
        self.driver_wakeup.notify_one();
    }

    /// Like [`Self::reconcile`], for the driver itself.
    pub fn handle_message(&mut self, message: Message) {
        self.has_synced |= matches!(message, Message::HasMembers(_));
        let (reconciler, mut input) = self.split_reconciler();
        reconciler.handle_message(message, &mut input);
    }

    /// The driver adds what it knows to the input before a timeout.
    pub fn split_reconciler(&mut self) -> (&mut Reconciler, ReconcilerInput<'_>) {
        let input = ReconcilerInput {
            now: Instant::now(),
            local_id: self.local_id,
            records: &self.records,
            links: &self.link_table,
            channel: ChannelState::default(),
            get_loss_timeout: &|_| Duration::ZERO,
            change_digest: self.records.revocation_digest(),
            // A current box must notice an outage, however long its joins last.
            is_joining: self.is_joining && !self.currency.is_current(),
            is_catching_up: self.is_catching_up(),
            is_pulling_revocations: self.sync.is_pulling(SetKind::Revocations)
                || self.sync.is_pulling(SetKind::Roster),
            has_synced: self.has_synced,
            rng: &mut self.rng,
        };
        (&mut self.reconciler, input)
    }

    /// Whether `peer` is a former member. The gateway also checks that it can have had a quorum.
    pub fn may_have_unshared_edits(&self, peer: &NodeId) -> bool {
        self.records.is_revoked(peer) || self.excluded_peers.contains(peer)
    }

    pub fn is_catching_up(&self) -> bool {
        self.is_joining || self.sync.is_listing()
    }

    /// Whether `peer` gets records other than revocations.
    pub fn may_serve_records(&self, peer: &NodeId) -> bool {
        self.reconciler.gate().is_open_to(peer, &self.records)
    }

    /// Like [`Self::may_serve_records`]. After a refusal, the link to `peer` syncs once the gate opens.
    pub fn admit_exchange(&mut self, peer: &NodeId) -> bool {
        let is_admitted = self.may_serve_records(peer);
        if let Some(link) = self.link_table.links.get_mut(peer) {
            link.has_withheld_records |= !is_admitted;
        }
        is_admitted
    }
}
