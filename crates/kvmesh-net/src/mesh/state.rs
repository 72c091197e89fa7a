//! A box's records and links, and what follows from accepting a record. No I/O happens here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::{NodeId, PublicKey};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::admission::{Admission, is_invitation_full};
use super::catch_up::CatchUp;
use super::credentials::Certificate;
use super::links::{Link, LinkTable, add_jitter, advance_deadline};
use super::pull::PullQueue;
use super::record::{Content, Header, MAX_MEMBER_COUNT, Record, RecordId, RecordKey, Topic};
use super::record_set::{InsertError, RecordSet};
use super::revocations::COMPARISON_LIMIT;
use super::survey::PeerSearch;
use super::{Credentials, MemberRecord, MemberTopic, MeshChange, MeshConfig, MeshError, Urgency};
use crate::rate_limiter::RateLimiter;
use crate::transport::{PeerDirectory, Service};

const NORMAL_PUSH_DELAY: Duration = Duration::from_secs(1);
/// The delay of a membership record grows with the member count, so that the rate of pushes stays
/// constant when a whole building joins at once.
const MEMBERSHIP_PUSH_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
/// Membership records wait this much longer on a distant link, where they cost several hops.
const DISTANT_DELAY_FACTOR: u32 = 4;
/// A member's new fingerprint waits this much longer, so that the boxes of one upgrade share pushes.
const UPDATE_DELAY_FACTOR: u32 = 2;
/// The member list is stable after this many push delays without a new member.
const STABLE_LIST_DELAY_FACTOR: u32 = 8;
const LAZY_PUSH_DELAY: Duration = Duration::from_secs(3600);
/// An immediate record waits a random part of a period on a distant link. A few early pushes seed
/// other regions, and most boxes pull over one hop before a distant peer offers the record.
/// The time grows with the mesh, because all distant links cross the same few relays.
const DISTANT_PUSH_PERIOD_PER_MEMBER: Duration = Duration::from_millis(30);
const MIN_DISTANT_PUSH_PERIOD: Duration = Duration::from_secs(4);
const MAX_DISTANT_PUSH_PERIOD: Duration = Duration::from_secs(20);
/// A `Normal` member record is part of a burst if this many preceded it within `BURST_WINDOW`.
const BURST_RECORD_COUNT: usize = 3;
const BURST_WINDOW: Duration = Duration::from_secs(15);
/// The delay of such a record on a distant link. These links share a few radios, which one push per
/// link and second would saturate.
const BURST_DISTANT_PUSH_DELAY: Duration = Duration::from_secs(20);
/// A box passes an advertisement on over this many links, and announces it with its next push over
/// the others. Most boxes have it within seconds, for half the packets of using every link.
/// See journal/control-traffic.md.
const GOSSIP_FANOUT: usize = 2;
/// In a smaller mesh, every link is affordable, and the next push may be hours away.
const MIN_GOSSIP_MEMBER_COUNT: usize = 200;
/// A box has lost its links if one fails and none was heard from for this long.
const LINK_LOSS_SILENCE: Duration = Duration::from_secs(15);
const MEMBERSHIP_SAVE_DELAY: Duration = Duration::from_secs(10);
const MEMBER_RECORD_SAVE_DELAY: Duration = Duration::from_secs(300);
const LINK_SELECTION_DELAY: Duration = Duration::from_secs(5);
/// Records that wait for the record that authorizes them.
const MAX_DEFERRED_RECORD_COUNT: usize = 32;
/// Bounds the conflict between two boxes with a copy of one key.
const MAX_REPUBLISH_COUNT: u32 = 3;

pub struct State {
    pub credentials: Credentials,
    pub local_id: NodeId,
    pub records: RecordSet,
    pub link_table: LinkTable,
    pub pull_queue: PullQueue,
    /// Links are selected once the join has measured some members.
    pub is_joining: bool,
    /// Whether this process has completed a sync with any peer.
    pub has_synced: bool,
    pub rng: StdRng,
    pub unsaved_ids: BTreeSet<RecordId>,
    pub save_deadline: Option<Instant>,
    pub selection_deadline: Option<Instant>,
    pub catch_up: CatchUp,
    pub peer_search: PeerSearch,
    pub comparison_limiter: RateLimiter<NodeId>,
    /// Wakes the task that spreads a new revocation.
    pub revocation_wakeup: Arc<Notify>,
    /// Wakes the task that acts on the deadlines.
    pub scheduler_wakeup: Arc<Notify>,
    pub subscribers: Vec<mpsc::UnboundedSender<MeshChange>>,
    /// Peers that lost their membership and may still have a session.
    pub removed_peers: Vec<NodeId>,
    /// The invitations of peers that were authorized by certificate and are not listed yet.
    unlisted_peers: BTreeMap<NodeId, PublicKey>,
    deferred_records: VecDeque<Arc<Record>>,
    /// When this process last learned of a new member.
    last_growth_time: Option<Instant>,
    /// What this process published, and how often it had to raise the version.
    own_records: BTreeMap<RecordKey, (Arc<Record>, u32)>,
    pub admission: Admission,
    /// An address of this box that differs from the listed one, and the one peer that observed it.
    pub unconfirmed_address: Option<(NodeId, IpAddr)>,
    /// When the last `Normal` member records were accepted, oldest first.
    recent_record_times: [Option<Instant>; BURST_RECORD_COUNT],
}

impl State {
    pub fn new(config: &MeshConfig, stored_records: &[Arc<Record>], rng: StdRng) -> Self {
        let credentials = config.credentials.clone();
        let mut records = RecordSet::new(credentials.operator);
        for record in stored_records {
            // Segments also contain outdated records.
            let _ = records.insert(record);
        }
        let local_id = credentials.key_pair.public_key();
        let is_join_pending =
            !config.join_addresses.is_empty() && records.members().keys().all(|id| *id == local_id);
        Self {
            local_id,
            credentials,
            records,
            link_table: LinkTable::default(),
            pull_queue: PullQueue::default(),
            is_joining: false,
            has_synced: false,
            rng,
            unsaved_ids: BTreeSet::new(),
            save_deadline: None,
            selection_deadline: None,
            catch_up: CatchUp::new(local_id, is_join_pending),
            peer_search: PeerSearch::new(),
            comparison_limiter: RateLimiter::new(COMPARISON_LIMIT),
            revocation_wakeup: Arc::default(),
            scheduler_wakeup: Arc::default(),
            subscribers: Vec::new(),
            removed_peers: Vec::new(),
            unlisted_peers: BTreeMap::new(),
            deferred_records: VecDeque::new(),
            last_growth_time: None,
            own_records: BTreeMap::new(),
            admission: Admission::default(),
            unconfirmed_address: None,
            recent_record_times: [None; BURST_RECORD_COUNT],
        }
    }

    /// Signs the next version of one of this box's slots, unless the body is unchanged.
    pub fn publish(
        &mut self,
        topic: Topic,
        slot: u128,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<(), MeshError> {
        let key = RecordKey {
            topic,
            signer: self.local_id,
            slot,
        };
        let record = match self.records.get_by_key(&key).cloned() {
            Some(stored) if stored.body == body => stored,
            stored => {
                // Other boxes may still hold a version that this box evicted.
                let previous = stored
                    .as_ref()
                    .or(self.own_records.get(&key).map(|(own, _)| own));
                let version =
                    previous.map_or(1, |previous| previous.header.version.saturating_add(1));
                let Credentials {
                    operator, key_pair, ..
                } = &self.credentials;
                let record = Record::sign(
                    operator,
                    key_pair,
                    Header {
                        key,
                        version,
                        urgency,
                    },
                    body,
                )?;
                self.insert(&record, &[])?;
                record
            }
        };
        let republish_count = self.own_records.get(&key).map_or(0, |(_, count)| *count);
        self.own_records.insert(key, (record, republish_count));
        Ok(())
    }

    /// Accepts the concatenated `encoded` records from `peer`.
    pub fn receive_records(&mut self, peer: NodeId, encoded: &[u8]) {
        let operator = self.credentials.operator;
        // An invalid record ends the batch, which bounds the cost of verifying it.
        for record in Record::verify_all(&operator, encoded).map_while(Result::ok) {
            let mut holders = self.pull_queue.complete(&record.id);
            holders.push(peer);
            self.cancel_push(&peer, &record.id);
            if record.header.key.signer != self.local_id
                && !self.admission.admit_record(&record, &self.records)
            {
                continue;
            }
            match self.insert(&record, &holders) {
                Ok(()) => self.republish_own_record(&record),
                Err(InsertError::Outdated | InsertError::QuotaExceeded) => {}
                Err(InsertError::Unauthorized) => self.defer_record(record),
            }
        }
        for record in std::mem::take(&mut self.deferred_records) {
            if self.insert(&record, &[]) == Err(InsertError::Unauthorized) {
                self.deferred_records.push_back(record);
            }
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

    /// After a start from an old disk, the mesh can hold a higher version than this box signed.
    fn republish_own_record(&mut self, received: &Record) {
        let key = received.header.key;
        if let Some((own, republish_count)) = self.own_records.get_mut(&key)
            && *republish_count < MAX_REPUBLISH_COUNT
        {
            *republish_count += 1;
            let own = own.clone();
            if let Err(error) =
                self.publish(key.topic, key.slot, own.body.clone(), own.header.urgency)
            {
                tracing::warn!(%error, ?key, "cannot publish a record again");
            }
        }
    }

    /// Stores `record`, and schedules its save and its push to all links but `holders`.
    pub fn insert(&mut self, record: &Arc<Record>, holders: &[NodeId]) -> Result<(), InsertError> {
        let removed_records = self.records.insert(record)?;
        let now = Instant::now();
        self.unsaved_ids.insert(record.id);
        let save_delay = match record.header.key.topic {
            Topic::Membership => MEMBERSHIP_SAVE_DELAY,
            Topic::Member(_) => MEMBER_RECORD_SAVE_DELAY,
            _ => Duration::ZERO,
        };
        advance_deadline(&mut self.save_deadline, now + save_delay);
        for removed in &removed_records {
            self.unsaved_ids.remove(&removed.id);
            for link in self.link_table.links.values_mut() {
                link.pending_ids.remove(&removed.id);
            }
            match &removed.content {
                _ if removed.header.key == record.header.key => {}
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
        self.schedule_push(record, holders, !removed_records.is_empty());
        self.scheduler_wakeup.notify_one();
        match &record.content {
            Content::Membership(member) => {
                if removed_records.is_empty() {
                    self.last_growth_time = Some(now);
                }
                self.unlisted_peers.remove(&member.id);
                self.schedule_link_selection();
                self.notify_subscribers(MeshChange::Member(member.id));
            }
            Content::Member(record) => self.notify_subscribers(MeshChange::Record(record.clone())),
            Content::Template(_) => self.notify_subscribers(MeshChange::PublishedTemplates),
            Content::TemplateHistory(_) => {}
            Content::Revocation(_) | Content::InvitationClosure(_) => {
                self.link_table.record_revocation(&mut self.rng);
                self.revocation_wakeup.notify_one();
                for (peer, invitation) in self.unlisted_peers.clone() {
                    if !self.records.is_admitted(&peer, &invitation) {
                        self.remove_peer(peer);
                    }
                }
            }
        }
        Ok(())
    }

    fn remove_peer(&mut self, peer: NodeId) {
        self.unlisted_peers.remove(&peer);
        self.link_table.links.remove(&peer);
        self.removed_peers.push(peer);
        self.schedule_link_selection();
        self.notify_subscribers(MeshChange::Member(peer));
        if self
            .records
            .iter_templates()
            .any(|template| template.trusted_boxes.contains(&peer))
        {
            self.notify_subscribers(MeshChange::PublishedTemplates);
        }
    }

    fn notify_subscribers(&mut self, change: MeshChange) {
        self.subscribers
            .retain(|subscriber| subscriber.send(change.clone()).is_ok());
    }

    fn schedule_push(&mut self, record: &Record, holders: &[NodeId], is_update: bool) {
        let urgency = record.header.urgency;
        let is_burst = urgency == Urgency::Normal
            && matches!(record.header.key.topic, Topic::Member(_))
            && self.detect_burst();
        let mut peers: Vec<_> = (self.link_table.links.iter())
            .filter(|(peer, link)| link.is_up() && !holders.contains(peer))
            .map(|(peer, _)| *peer)
            .collect();
        // The signer uses all its links, so that the spread does not die out at its start.
        let is_gossip = urgency == Urgency::Normal
            && record.header.key.topic == Topic::Member(MemberTopic::TemplateAdvertisement)
            && !is_burst
            && !holders.is_empty()
            && self.records.members().len() >= MIN_GOSSIP_MEMBER_COUNT;
        if is_gossip {
            peers.shuffle(&mut self.rng);
            for peer in peers.split_off(GOSSIP_FANOUT.min(peers.len())) {
                (self.link_table.links.entry(peer))
                    .and_modify(|link| link.add_gossiped_id(record.id));
            }
        }
        for peer in peers {
            // With independent delays, the two ends of a link rarely push the same record at once.
            let delay = match urgency {
                Urgency::Immediate if self.link_table.is_nearby(&peer) => Duration::ZERO,
                Urgency::Immediate => (DISTANT_PUSH_PERIOD_PER_MEMBER
                    * self.records.members().len() as u32)
                    .clamp(MIN_DISTANT_PUSH_PERIOD, MAX_DISTANT_PUSH_PERIOD)
                    .mul_f64(self.rng.random()),
                Urgency::Normal if record.header.key.topic == Topic::Membership => {
                    let factor = if self.link_table.is_nearby(&peer) {
                        1
                    } else {
                        DISTANT_DELAY_FACTOR
                    };
                    let factor = factor * if is_update { UPDATE_DELAY_FACTOR } else { 1 };
                    add_jitter(factor * self.get_membership_push_delay(), &mut self.rng)
                }
                Urgency::Normal if is_burst && !self.link_table.is_nearby(&peer) => {
                    add_jitter(BURST_DISTANT_PUSH_DELAY, &mut self.rng)
                }
                Urgency::Normal => add_jitter(NORMAL_PUSH_DELAY, &mut self.rng),
                Urgency::Lazy => add_jitter(LAZY_PUSH_DELAY, &mut self.rng),
            };
            self.queue_push(&peer, record.id, delay);
        }
    }

    /// Counts one `Normal` member record, and returns whether it is part of a burst.
    fn detect_burst(&mut self) -> bool {
        let oldest_time = self.recent_record_times[0].replace(Instant::now());
        self.recent_record_times.rotate_left(1);
        oldest_time.is_some_and(|time| time.elapsed() < BURST_WINDOW)
    }

    pub fn queue_push(&mut self, peer: &NodeId, id: RecordId, delay: Duration) {
        if let Some(link) = self
            .link_table
            .links
            .get_mut(peer)
            .filter(|link| link.is_up())
        {
            link.pending_ids.insert(id);
            advance_deadline(&mut link.push_deadline, Instant::now() + delay);
        }
    }

    /// Notes that `peer` has the record `id`.
    pub fn cancel_push(&mut self, peer: &NodeId, id: &RecordId) {
        if let Some(link) = self.link_table.links.get_mut(peer)
            && link.pending_ids.remove(id)
            && link.pending_ids.is_empty()
        {
            link.push_deadline = None;
        }
    }

    fn get_membership_push_delay(&self) -> Duration {
        MEMBERSHIP_PUSH_DELAY_PER_MEMBER * self.records.members().len() as u32
    }

    pub fn is_member_list_growing(&self) -> bool {
        let stable_period = STABLE_LIST_DELAY_FACTOR * self.get_membership_push_delay();
        self.last_growth_time
            .is_some_and(|time| time.elapsed() < stable_period)
    }

    pub fn schedule_link_selection(&mut self) {
        if self.selection_deadline.is_none() {
            self.selection_deadline =
                Some(Instant::now() + add_jitter(LINK_SELECTION_DELAY, &mut self.rng));
            self.scheduler_wakeup.notify_one();
        }
    }

    pub fn select_links_now(&mut self) {
        self.selection_deadline = Some(Instant::now());
        self.scheduler_wakeup.notify_one();
    }

    pub fn schedule_sync(&mut self, peer: &NodeId) {
        if let Some(link) = self.link_table.links.get_mut(peer) {
            link.sync_deadline = Some(Instant::now());
            self.scheduler_wakeup.notify_one();
        }
    }

    /// Notes a request or response from `peer`. Returns whether its link had failed.
    pub fn record_contact(&mut self, peer: &NodeId) -> bool {
        let Some(link) = self.link_table.links.get_mut(peer) else {
            return false;
        };
        (link.has_contact, link.last_receive_time) = (true, Instant::now());
        let had_failed = std::mem::take(&mut link.failure_count) > 0;
        if had_failed {
            self.schedule_link_selection();
        }
        had_failed
    }

    pub fn record_failure(&mut self, peer: &NodeId) {
        let was_up = self.link_table.links.get(peer).is_some_and(Link::is_up);
        let has_revocation = self.records.has_revocations();
        (self.link_table).record_failure(peer, has_revocation, &mut self.rng);
        if was_up && self.link_table.is_silent(LINK_LOSS_SILENCE) {
            self.peer_search.record_link_loss();
        }
        self.select_links_now();
    }

    /// Whether `peer` gets records other than revocations.
    pub fn is_cleared(&self, peer: &NodeId) -> bool {
        self.catch_up.is_cleared(peer, &self.records)
    }
}

/// The transport's view of the member list.
impl PeerDirectory for Mutex<State> {
    fn get_credential(&self) -> Bytes {
        encode(&self.lock().credentials.certificate).into()
    }

    fn authorize_peer(&self, peer: &NodeId, credential: &[u8]) -> bool {
        let mut state = self.lock();
        if state.records.members().contains_key(peer) || state.unlisted_peers.contains_key(peer) {
            return true;
        }
        let Ok(certificate) = decode::<Certificate>(credential) else {
            return false;
        };
        let is_member = state.unlisted_peers.len() < MAX_MEMBER_COUNT
            && state.records.is_admitted(peer, &certificate.invitation)
            && !is_invitation_full(
                &state.records,
                &certificate.invitation,
                state.unlisted_peers.values(),
            )
            && certificate.is_valid(&state.credentials.operator, peer);
        if is_member {
            state.unlisted_peers.insert(*peer, certificate.invitation);
        }
        is_member
    }

    fn may_serve(&self, peer: &NodeId, service: Service) -> bool {
        let state = self.lock();
        state.catch_up.may_serve(peer, service, &state.records)
    }

    fn get_address(&self, peer: &NodeId) -> Option<SocketAddr> {
        let state = self.lock();
        let listed_address = state
            .records
            .members()
            .get(peer)
            .map(|member| member.address);
        listed_address.filter(|address| !address.ip().is_unspecified())
    }
}
