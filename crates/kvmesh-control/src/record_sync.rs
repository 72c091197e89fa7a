//! Runs the sync protocol for each set of records: when a new record is pushed, in which order the
//! sets are pulled, and when this box holds all that a peer had. See journal/sync.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{ItemId, Link, PushTiming, SetDigest, SyncLimits, SyncMachine, Transmit};
use kvmesh_records::{Record, RecordId, RecordSet, SetKind, Urgency};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::links::{LinkTable, compute_membership_push_delay};
use crate::reconcile::Message;

const NORMAL_PUSH_DELAY: Duration = Duration::from_secs(1);
const LAZY_PUSH_DELAY: Duration = Duration::from_secs(3600);
/// Membership records wait this much longer on the slower links of a box without neighbors.
const SLOW_LINK_DELAY_FACTOR: u32 = 4;
/// A member's new fingerprint waits this much longer, so that the boxes of one upgrade share pushes.
const UPDATE_DELAY_FACTOR: u32 = 2;

const fn get_limits(set: SetKind) -> SyncLimits {
    let (stall_timeout_s, max_exclusive_s) = match set {
        SetKind::Revocations => (2, 2),
        // One closure can have 21 pages, which a second pull would repeat.
        SetKind::Roster => (6, 60),
        SetKind::Members | SetKind::MemberRecords => (4, 20),
    };
    SyncLimits {
        // Pushes of records carry no digest, because those of the larger sets rarely settle.
        settling_duration: Duration::ZERO,
        stall_timeout: Duration::from_secs(stall_timeout_s),
        max_exclusive_duration: Duration::from_secs(max_exclusive_s),
        max_queued_id_count: 2048,
    }
}

fn widen_digest(digest: u64) -> SetDigest {
    u128::from(digest).to_le_bytes()
}

/// Between half and one and a half times `delay`.
pub fn create_push_timing(delay: Duration) -> PushTiming {
    PushTiming {
        hold_duration: delay / 2,
        nearby_period: delay,
    }
}

pub struct RecordSync {
    machines: [SyncMachine<RecordId>; SetKind::ALL.len()],
    /// The digests in each peer's last response, up to that of the members. Each becomes `None` once
    /// this box has the records. A request does not count, because it may be a replay.
    awaited_digests: BTreeMap<NodeId, Vec<Option<u64>>>,
    /// The running listings of members and of their records.
    listing_count: usize,
}

impl RecordSync {
    pub fn new(records: &RecordSet, rng: &mut StdRng) -> Self {
        let create_machine = |set| {
            let digest = widen_digest(records.digests()[set as usize]);
            SyncMachine::with_limits(digest, get_limits(set), StdRng::from_rng(rng))
        };
        Self {
            machines: SetKind::ALL.map(create_machine),
            awaited_digests: BTreeMap::new(),
            listing_count: 0,
        }
    }

    pub fn get_machine(&mut self, set: SetKind) -> &mut SyncMachine<RecordId> {
        &mut self.machines[set as usize]
    }

    /// Call after every change of `records`.
    pub fn update_digests(&mut self, records: &RecordSet, now: Instant) {
        for (machine, digest) in std::iter::zip(&mut self.machines, records.digests()) {
            machine.set_digest(widen_digest(digest), now.into_std());
        }
    }

    pub fn has_had_digest(&self, set: SetKind, digest: u64) -> bool {
        self.machines[set as usize].has_had_digest(&widen_digest(digest))
    }

    pub fn is_pulling(&self, set: SetKind) -> bool {
        let mut peers = self.machines[set as usize].iter_pulled_peers();
        peers.next().is_some()
    }

    /// Whether a peer has offered the missing record `id`, and has yet to deliver it.
    pub fn is_announced(&self, id: &RecordId) -> bool {
        self.machines.iter().any(|machine| machine.is_announced(id))
    }

    pub fn is_listing(&self) -> bool {
        self.listing_count > 0
    }

    /// Schedules the push of `record` over the working links but that to `source`. `is_update`
    /// means that it has replaced a record.
    #[expect(
        clippy::too_many_arguments,
        reason = "the state machine owns none of them"
    )]
    pub fn schedule_push(
        &mut self,
        record: &Record,
        urgency: Urgency,
        source: Option<NodeId>,
        is_update: bool,
        link_table: &LinkTable,
        member_count: usize,
        now: Instant,
    ) {
        let set = record.header.key.topic.get_set();
        let mut links = link_table.list_working_links(set.is_revoking());
        links.retain(|link| Some(link.peer) != source);
        for Link { peer, is_nearby } in links {
            let timing = match (set, urgency) {
                (SetKind::Members, _) => {
                    let is_slow = !is_nearby && !link_table.has_nearby_peers();
                    let factor = if is_slow { SLOW_LINK_DELAY_FACTOR } else { 1 }
                        * if is_update { UPDATE_DELAY_FACTOR } else { 1 };
                    create_push_timing(factor * compute_membership_push_delay(member_count))
                }
                (_, Urgency::Immediate) => PushTiming::IMMEDIATE,
                (_, Urgency::Normal) => create_push_timing(NORMAL_PUSH_DELAY),
                (_, Urgency::Lazy) => create_push_timing(LAZY_PUSH_DELAY),
            };
            // Until a box has neighbors, its slower links may be the only ones that connect it.
            let is_nearby = is_nearby || (set == SetKind::Members && !link_table.is_distant(&peer));
            let links = [Link { peer, is_nearby }];
            let machine = self.get_machine(set);
            machine.schedule_pushes(&[record.id], &links, member_count, timing, now.into_std());
        }
    }

    /// `digests` are those of the first sets of `peer`.
    pub fn handle_digests(
        &mut self,
        peer: NodeId,
        digests: &[u64],
        is_response: bool,
        now: Instant,
    ) {
        for (machine, digest) in std::iter::zip(&mut self.machines, digests) {
            machine.handle_digest(peer, widen_digest(*digest), now.into_std());
        }
        if is_response && digests.len() > SetKind::Roster as usize {
            let digests = digests.iter().take(SetKind::MemberRecords as usize);
            let awaited_digests = self.awaited_digests.entry(peer).or_default();
            let unchanged_digests =
                awaited_digests.split_off(digests.len().min(awaited_digests.len()));
            *awaited_digests = digests
                .copied()
                .map(Some)
                .chain(unchanged_digests)
                .collect();
        }
    }

    /// Returns the peers whose revocations, or also members, this box has come to hold.
    pub fn take_completions(&mut self) -> Vec<Message> {
        let mut messages = Vec::new();
        self.awaited_digests.retain(|peer, digests| {
            for (machine, digest) in std::iter::zip(&self.machines, &mut *digests) {
                digest.take_if(|digest| machine.has_had_digest(&widen_digest(*digest)));
            }
            let first_index = digests.iter().position(Option::is_some);
            match first_index.unwrap_or(digests.len()) {
                0 | 1 => {}
                2 => messages.push(Message::HasRevocations(*peer)),
                _ => messages.push(Message::HasMembers(*peer)),
            }
            first_index.is_some_and(|index| {
                let mut peers = self.machines[index].iter_pulled_peers();
                peers.any(|other| other == *peer)
            })
        });
        messages
    }

    /// A box pulls a set from a peer only after that peer's earlier sets, whose records decide which
    /// of the later ones are valid.
    pub fn take_transmits(&mut self, now: Instant) -> Vec<(SetKind, Transmit<RecordId>)> {
        let (mut transmits, mut blocked_peers) = (Vec::new(), BTreeSet::new());
        for (set, machine) in std::iter::zip(SetKind::ALL, &mut self.machines) {
            machine.block_pulls(&blocked_peers);
            while let Some(transmit) =
                machine.poll_transmit(RecordId::MAX_LISTED_COUNT, now.into_std())
            {
                let is_listing = matches!(transmit, Transmit::List { .. }) && !set.is_revoking();
                self.listing_count += usize::from(is_listing);
                transmits.push((set, transmit));
            }
            blocked_peers.extend(machine.iter_pulled_peers());
        }
        transmits
    }

    /// Call once for each of [`Self::take_transmits`].
    pub fn finish_transmit(
        &mut self,
        set: SetKind,
        transmit: &Transmit<RecordId>,
        is_complete: bool,
        now: Instant,
    ) {
        let machine = &mut self.machines[set as usize];
        match *transmit {
            Transmit::Push { peer, .. } => machine.finish_push(peer, is_complete),
            Transmit::Fetch { peer, ref ids } => {
                machine.cancel_fetch(peer, ids);
                machine.finish_pull(peer, is_complete, now.into_std());
            }
            Transmit::List { peer } => {
                machine.finish_pull(peer, is_complete, now.into_std());
                self.listing_count -= usize::from(!set.is_revoking());
                let digests = self.awaited_digests.get_mut(&peer);
                if let Some(digest) = digests.and_then(|digests| digests.get_mut(set as usize)) {
                    digest.take_if(|_| is_complete);
                }
            }
        }
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let machines = self.machines.iter();
        let deadlines = machines.filter_map(|machine| machine.poll_timeout(now.into_std()));
        deadlines.min().map(Instant::from_std)
    }
}

#[cfg(test)]
mod tests {
    use kvmesh_core::identity::PublicKey;

    use super::*;

    const PEER: NodeId = PublicKey([1; 32]);

    fn create_sync() -> RecordSync {
        let records = RecordSet::new(PublicKey([2; 32]));
        RecordSync::new(&records, &mut StdRng::seed_from_u64(1))
    }

    #[test]
    fn sets_are_pulled_in_order_and_a_peer_counts_once_its_closures_have_arrived() {
        let (mut sync, now) = (create_sync(), Instant::now());
        sync.handle_digests(PEER, &[1, 2, 3, 4], true, now);
        let mut completions = Vec::new();
        for set in SetKind::ALL {
            let transmits = sync.take_transmits(now);
            assert_eq!(transmits, [(set, Transmit::List { peer: PEER })]);
            sync.finish_transmit(set, &transmits[0].1, true, now);
            completions.push(sync.take_completions().pop());
        }
        assert!(matches!(
            completions[..],
            [
                None,
                Some(Message::HasRevocations(PEER)),
                Some(Message::HasMembers(PEER)),
                None
            ]
        ));
    }

    #[test]
    fn neither_a_request_nor_a_failed_pull_makes_a_synced_peer() {
        let (mut sync, mut now) = (create_sync(), Instant::now());
        sync.handle_digests(PEER, &[0, 0], false, now);
        assert!(sync.take_completions().is_empty());

        sync.handle_digests(PEER, &[1, 0], true, now);
        while let Some(deadline) = sync.poll_timeout(now) {
            now = deadline;
            for (set, transmit) in sync.take_transmits(now) {
                sync.finish_transmit(set, &transmit, false, now);
            }
            assert!(sync.take_completions().is_empty());
        }
    }
}
