//! When a new record goes over which links, and in which messages.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::timing::{add_jitter, advance_deadline};
use kvmesh_records::{MemberTopic, Record, RecordId, RecordSet, Topic, Urgency};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::links::{Link, LinkTable, MIN_GOSSIP_MEMBER_COUNT};
use crate::peers::PeerStatus;
use crate::protocol::{
    Announcement, MAX_ANNOUNCEMENT_BYTES, MAX_ANNOUNCEMENT_COUNT, MAX_CHUNK_BYTES, Request,
    group_into_chunks,
};

const NORMAL_PUSH_DELAY: Duration = Duration::from_secs(1);
/// The delay of a membership record grows with the member count, so that the rate of pushes stays
/// constant when a whole building joins at once.
const MEMBERSHIP_PUSH_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
/// That delay doubles up to this value, because a small mesh can afford to wait for larger batches.
const MAX_DOUBLED_PUSH_DELAY: Duration = Duration::from_secs(2);
/// Membership records wait this much longer on the slower links of a box without neighbors.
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
/// Within this time of a reliable push, the period on a distant link is longer, so that a stream of
/// immediate records costs the relays 10 pushes a second in a mesh of any size. Membership records
/// always have this period.
const REPEATED_PUSH_WINDOW: Duration = Duration::from_secs(120);
const REPEATED_PUSH_PERIOD_PER_MEMBER: Duration = Duration::from_millis(200);
const BURST_WINDOW: Duration = Duration::from_secs(15);
/// The delay of a record of a burst on a distant link. These links share a few radios, which one push per
/// link and second would saturate.
const BURST_DISTANT_PUSH_DELAY: Duration = Duration::from_secs(20);
/// A box passes an advertisement on over this many links, and announces it with its next push over
/// the others. Most boxes have it within seconds, for half the packets of using every link.
/// See journal/control-traffic.md.
const GOSSIP_FANOUT: usize = 2;
/// An immediate record crosses all links within a second, before any box has measured a delay. On
/// slow links, larger copies of it fill the queues for 10 s.
const MAX_IMMEDIATE_INLINE_BYTES: usize = 600;
/// A push over a link that was silent for this long asks for a response, to notice a failure.
const LINK_SILENCE_TIMEOUT: Duration = Duration::from_secs(900);
/// With this many working links, peers rarely miss all unacknowledged pushes of a record.
const REDUNDANT_LINK_COUNT: usize = 4;

pub struct Push {
    pub requests: Vec<Request>,
    /// Whether each request is repeated until it is acknowledged.
    pub needs_response: bool,
    pub has_revocation: bool,
}

impl LinkTable {
    /// Returns whether a new `Normal` member record is part of a burst.
    fn count_member_record(&mut self) -> bool {
        let oldest_time = self.record_times[0].replace(Instant::now());
        self.record_times.rotate_left(1);
        oldest_time.is_some_and(|time| time.elapsed() < BURST_WINDOW)
    }

    /// Queues `record` on the working links but `holders`. `is_update` means that it replaced one.
    pub fn schedule_push(
        &mut self,
        record: &Record,
        urgency: Urgency,
        holders: &[NodeId],
        is_update: bool,
        member_count: usize,
        rng: &mut StdRng,
    ) {
        let is_burst = urgency == Urgency::Normal
            && matches!(record.header.key.topic, Topic::Member(_))
            && self.count_member_record();
        let mut peers: Vec<_> = (self.links.iter())
            .filter(|(peer, link)| link.is_up() && !holders.contains(peer))
            .map(|(peer, _)| *peer)
            .collect();
        // The signer uses all its links, so that the spread does not die out at its start.
        let is_gossip = urgency == Urgency::Normal
            && record.header.key.topic == Topic::Member(MemberTopic::TemplateAdvertisement)
            && !is_burst
            && !holders.is_empty()
            && member_count >= MIN_GOSSIP_MEMBER_COUNT;
        if is_gossip {
            peers.shuffle(rng);
            for peer in peers.split_off(GOSSIP_FANOUT.min(peers.len())) {
                (self.links.entry(peer)).and_modify(|link| link.add_gossiped_id(record.id));
            }
        }
        for peer in peers {
            // With independent delays, the two ends of a link rarely push the same record at once.
            let delay = match urgency {
                Urgency::Immediate if self.is_nearby(&peer) => Duration::ZERO,
                Urgency::Immediate => {
                    self.draw_distant_push_delay(&peer, record, member_count as u32, rng)
                }
                Urgency::Normal
                    if record.header.key.topic == Topic::Membership && self.is_distant(&peer) =>
                {
                    draw_repeated_push_delay(&self.links[&peer], member_count as u32, rng)
                }
                Urgency::Normal if record.header.key.topic == Topic::Membership => {
                    let factor = if self.is_nearby(&peer) {
                        1
                    } else {
                        DISTANT_DELAY_FACTOR
                    };
                    let factor = factor * if is_update { UPDATE_DELAY_FACTOR } else { 1 };
                    add_jitter(factor * compute_membership_push_delay(member_count), rng)
                }
                Urgency::Normal if is_burst && !self.is_nearby(&peer) => {
                    add_jitter(BURST_DISTANT_PUSH_DELAY, rng)
                }
                Urgency::Normal => add_jitter(NORMAL_PUSH_DELAY, rng),
                Urgency::Lazy => add_jitter(LAZY_PUSH_DELAY, rng),
            };
            self.queue_push(&peer, record.id, delay);
        }
    }

    fn draw_distant_push_delay(
        &self,
        peer: &NodeId,
        record: &Record,
        member_count: u32,
        rng: &mut StdRng,
    ) -> Duration {
        let link = &self.links[peer];
        let period = (DISTANT_PUSH_PERIOD_PER_MEMBER * member_count)
            .clamp(MIN_DISTANT_PUSH_PERIOD, MAX_DISTANT_PUSH_PERIOD);
        let is_repeated =
            (link.reliable_push_time).is_some_and(|time| time.elapsed() < REPEATED_PUSH_WINDOW);
        if !is_repeated || record.header.key.topic.is_revocation_topic() {
            return period.mul_f64(rng.random());
        }
        draw_repeated_push_delay(link, member_count, rng)
    }

    pub fn queue_push(&mut self, peer: &NodeId, id: RecordId, delay: Duration) {
        if let Some(link) = self.links.get_mut(peer).filter(|link| link.is_up()) {
            link.pending_ids.insert(id);
            advance_deadline(&mut link.push_deadline, Instant::now() + delay);
        }
    }

    /// Notes that `peer` has the record `id`.
    pub fn cancel_push(&mut self, peer: &NodeId, id: &RecordId) {
        if let Some(link) = self.links.get_mut(peer)
            && link.pending_ids.remove(id)
            && link.pending_ids.is_empty()
        {
            link.push_deadline = None;
        }
    }

    pub fn is_member_list_growing(&self, member_count: usize) -> bool {
        let stable_period = STABLE_LIST_DELAY_FACTOR * compute_membership_push_delay(member_count);
        self.last_growth_time
            .is_some_and(|time| time.elapsed() < stable_period)
    }
}

fn draw_repeated_push_delay(link: &Link, member_count: u32, rng: &mut StdRng) -> Duration {
    // With a new draw for each record, the earliest would win, and the rate would grow again.
    match link.push_deadline.map(|deadline| deadline - Instant::now()) {
        Some(delay) if delay < REPEATED_PUSH_WINDOW => delay,
        _ => (REPEATED_PUSH_PERIOD_PER_MEMBER * member_count).mul_f64(rng.random()),
    }
}

fn compute_membership_push_delay(member_count: usize) -> Duration {
    let delay = MEMBERSHIP_PUSH_DELAY_PER_MEMBER * member_count as u32;
    delay.max(MAX_DOUBLED_PUSH_DELAY.min(2 * delay))
}

/// Sends `records` inline, so that they need no download, and announces only oversized ones.
pub fn create_revocation_pushes<'a>(
    is_selected: bool,
    records: impl Iterator<Item = &'a Arc<Record>>,
) -> Vec<Request> {
    let (small_records, large_records): (Vec<_>, Vec<_>) =
        records.partition(|record| record.encoded.len() <= MAX_CHUNK_BYTES);
    let sized_records = (small_records.into_iter()).map(|record| (record, record.encoded.len()));
    (group_into_chunks(sized_records).iter())
        .map(|records| create_inline_push(is_selected, records, Vec::new()))
        .chain(create_announcement_pushes(is_selected, &large_records))
        .collect()
}

/// Sends the pending records inline if they are small, and otherwise announces them, so that the
/// peer downloads each from one link only. Revocations go first, in a push of their own.
pub fn create_pushes(
    link: &mut Link,
    status: PeerStatus,
    link_count: usize,
    record_set: &RecordSet,
) -> Vec<Push> {
    let pending_ids = std::mem::take(&mut link.pending_ids);
    let mut records: Vec<&Arc<Record>> = pending_ids
        .iter()
        .filter_map(|id| record_set.get_by_id(id))
        .collect();
    records.sort_by_key(|record| record.header.key);
    let revocation_count =
        records.partition_point(|record| record.header.key.topic.is_revocation_topic());
    let (revocations, records) = records.split_at(revocation_count);
    let mut pushes = Vec::new();
    if !revocations.is_empty() {
        pushes.push(Push {
            requests: create_revocation_pushes(link.is_selected(), revocations.iter().copied()),
            needs_response: true,
            has_revocation: true,
        });
    }
    if !records.is_empty() {
        let requests = create_requests(link, records, record_set);
        let needs_response = requests.len() > 1 || needs_response(status, link_count, records);
        if needs_response {
            link.reliable_push_time = Some(Instant::now());
        }
        pushes.push(Push {
            requests,
            needs_response,
            has_revocation: false,
        });
    }
    pushes
}

fn create_requests(
    link: &mut Link,
    records: &[&Arc<Record>],
    record_set: &RecordSet,
) -> Vec<Request> {
    let size_bytes: usize = records.iter().map(|record| record.encoded.len()).sum();
    let is_immediate = |record: &&Arc<Record>| record.header.urgency == Urgency::Immediate;
    let max_inline_bytes = if records.iter().any(is_immediate) {
        MAX_IMMEDIATE_INLINE_BYTES
    } else {
        MAX_CHUNK_BYTES
    };
    if size_bytes > max_inline_bytes {
        return create_announcement_pushes(link.is_selected(), records).collect();
    }
    let announcements = std::iter::from_fn(|| link.gossiped_ids.pop_back())
        .filter_map(|id| Some(record_set.get_by_id(&id)?.as_ref().into()))
        .take((MAX_CHUNK_BYTES - size_bytes) / MAX_ANNOUNCEMENT_BYTES)
        .collect();
    vec![create_inline_push(
        link.is_selected(),
        records,
        announcements,
    )]
}

pub fn create_inline_push(
    is_selected: bool,
    records: &[&Arc<Record>],
    announcements: Vec<Announcement>,
) -> Request {
    Request::Push {
        is_selected,
        records: (records.iter())
            .flat_map(|record| record.encoded.iter().copied())
            .collect(),
        announcements,
    }
}

pub fn create_announcement_pushes(
    is_selected: bool,
    records: &[&Arc<Record>],
) -> impl Iterator<Item = Request> {
    records.chunks(MAX_ANNOUNCEMENT_COUNT).map(move |chunk| {
        let announcements = chunk.iter().map(|record| record.as_ref().into()).collect();
        create_inline_push(is_selected, &[], announcements)
    })
}

/// A box that misses one push gets the record over its other links. Acknowledgements would double
/// the packets, so only the operator's records, new members and immediate records get them.
/// Advertisements, and a member's new address or fingerprint, do only if there are few other links.
fn needs_response(status: PeerStatus, link_count: usize, records: &[&Arc<Record>]) -> bool {
    let has_few_links = link_count < REDUNDANT_LINK_COUNT;
    let is_essential = |record: &&Arc<Record>| match record.header.key.topic {
        Topic::Membership => record.header.version == 1 || has_few_links,
        Topic::Member(MemberTopic::TemplateAdvertisement) if !has_few_links => false,
        topic => topic.is_operator_topic() || record.header.urgency == Urgency::Immediate,
    };
    records.iter().any(is_essential) || !status.was_heard_within(LINK_SILENCE_TIMEOUT)
}
