//! The latest authorized record of each key. Two boxes that have exchanged their records have
//! the same digests, whatever the order of arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use kvmesh_core::identity::{NodeId, PublicKey};

use crate::content::{Content, Member};
use crate::error::InsertError;
use crate::quota::Quota;
use crate::record::{MAX_MEMBER_COUNT, Record, RecordId, derive_slot};
use crate::roster::{Closure, IdPrefix, Roster};
use crate::topic::{MemberTopic, RecordKey, SetKind, Topic};

/// The boxes that must have an operator change on flash before it is confirmed.
pub const REPLICA_COUNT: usize = 3;

pub struct RecordSet {
    operator: PublicKey,
    records_by_key: BTreeMap<RecordKey, Arc<Record>>,
    records_by_id: BTreeMap<RecordId, Arc<Record>>,
    roster: Roster,
    /// The last membership record of each box that a closure has unlisted here. Boxes do not exchange these.
    expelled_memberships: BTreeMap<NodeId, Arc<Record>>,
    quotas: BTreeMap<MemberTopic, Quota>,
    ids_by_set: [BTreeSet<RecordId>; SetKind::ALL.len()],
    /// The XOR of each set's IDs.
    digests: [u64; SetKind::ALL.len()],
    members: BTreeMap<NodeId, Arc<Member>>,
    member_list: OnceLock<Arc<[Arc<Member>]>>,
    /// The encoded size of all records that were ever removed or replaced.
    pub removed_bytes: u64,
    size_bytes: usize,
}

impl RecordSet {
    pub fn new(operator: PublicKey) -> Self {
        Self {
            operator,
            records_by_key: BTreeMap::new(),
            records_by_id: BTreeMap::new(),
            roster: Roster::default(),
            expelled_memberships: BTreeMap::new(),
            quotas: BTreeMap::new(),
            ids_by_set: Default::default(),
            digests: Default::default(),
            members: BTreeMap::new(),
            member_list: OnceLock::new(),
            removed_bytes: 0,
            size_bytes: 0,
        }
    }

    /// `stored_records` are in key order, newest first, and may include outdated ones.
    pub fn from_stored(
        operator: PublicKey,
        closures: &[Closure],
        stored_records: &[Arc<Record>],
    ) -> Self {
        let mut records = Self::new(operator);
        for closure in closures {
            records.insert_closure(closure);
        }
        let mut unauthorized_key = None;
        for record in stored_records {
            // An earlier certificate of an expelled box must not list it again.
            let key = Some(record.header.key);
            if key != unauthorized_key
                && matches!(records.insert(record), Err(InsertError::Unauthorized))
            {
                unauthorized_key = key;
                records.record_expulsion(record);
            }
        }
        records
    }

    /// Returns the records that are no longer stored: replaced, evicted or unauthorized.
    pub fn insert(&mut self, record: &Arc<Record>) -> Result<Vec<Arc<Record>>, InsertError> {
        let key = record.header.key;
        if matches!(record.content, Content::Obsolete)
            || self
                .get_by_key(&key)
                .is_some_and(|latest| !record.is_newer_than(latest))
        {
            return Err(InsertError::Outdated);
        }
        if !self.is_authorized(record) {
            return Err(InsertError::Unauthorized);
        }
        let mut replaced_keys = self.allocate_space(record)?;
        replaced_keys.push(key);
        let mut removed: Vec<_> = replaced_keys
            .iter()
            .filter_map(|key| self.remove(key))
            .collect();
        self.records_by_key.insert(key, record.clone());
        self.records_by_id.insert(record.id, record.clone());
        self.size_bytes += record.encoded.len();
        self.toggle_id(key.topic.get_set(), record.id);
        if let Content::Membership(member) = &record.content {
            self.expelled_memberships.remove(&member.id);
            self.members.insert(member.id, member.clone());
            self.member_list.take();
        }
        if key.topic == Topic::Revocation {
            self.remove_excluded(&mut removed);
        }
        Ok(removed)
    }

    /// Returns the records of the boxes that `closure` expels, or `None` if it is in effect already.
    pub fn insert_closure(&mut self, closure: &Closure) -> Option<Vec<Arc<Record>>> {
        if self.ids_by_set[SetKind::Roster as usize].contains(&closure.id) {
            return None;
        }
        self.toggle_id(SetKind::Roster, closure.id);
        self.roster.insert(closure);
        let mut removed = Vec::new();
        self.remove_excluded(&mut removed);
        Some(removed)
    }

    /// Removes the records of the boxes that a revocation or a closure excludes.
    fn remove_excluded(&mut self, removed: &mut Vec<Arc<Record>>) {
        for membership in std::mem::take(&mut self.expelled_memberships).values() {
            self.record_expulsion(membership);
        }
        self.remove_unauthorized(Topic::Membership, removed);
        for topic in MemberTopic::ALL {
            self.remove_unauthorized(Topic::Member(topic), removed);
        }
    }

    fn remove_unauthorized(&mut self, topic: Topic, removed: &mut Vec<Arc<Record>>) {
        let keys: Vec<_> = self
            .iter_topic(topic)
            .filter(|record| !self.is_authorized(record))
            .map(|record| record.header.key)
            .collect();
        for key in &keys {
            if let Some(record) = self.remove(key) {
                if let Some(quota) = self.get_quota(&record) {
                    quota.free_slot(key.signer, key.slot);
                }
                self.record_expulsion(&record);
                removed.push(record);
            }
        }
    }

    fn remove(&mut self, key: &RecordKey) -> Option<Arc<Record>> {
        let record = self.records_by_key.remove(key)?;
        self.records_by_id.remove(&record.id);
        self.size_bytes -= record.encoded.len();
        self.removed_bytes += record.encoded.len() as u64;
        self.toggle_id(key.topic.get_set(), record.id);
        if key.topic == Topic::Membership {
            self.members.remove(&key.signer);
            self.member_list.take();
        }
        Some(record)
    }

    fn toggle_id(&mut self, set: SetKind, id: RecordId) {
        self.digests[set as usize] ^= u64::from_le_bytes(id.0);
        if !self.ids_by_set[set as usize].remove(&id) {
            self.ids_by_set[set as usize].insert(id);
        }
    }

    fn is_authorized(&self, record: &Record) -> bool {
        match &record.content {
            Content::Membership(member) => self.is_admitted(&member.id, &member.invitation),
            Content::Member(record) => self.members.contains_key(&record.signer),
            _ => true,
        }
    }

    /// Returns the keys of the records that `record` displaces.
    fn allocate_space(&mut self, record: &Record) -> Result<Vec<RecordKey>, InsertError> {
        let key = record.header.key;
        let is_full =
            self.members.len() >= MAX_MEMBER_COUNT && !self.members.contains_key(&key.signer);
        let slots = match self.get_quota(record) {
            Some(quota) => quota.allocate_slot(key.signer, key.slot, record.body.len()),
            None if key.topic == Topic::Membership && is_full => None,
            None => Some(Vec::new()),
        };
        let slots = slots.ok_or(InsertError::QuotaExceeded)?.into_iter();
        Ok(slots
            .map(|(signer, slot)| RecordKey {
                signer,
                slot,
                ..key
            })
            .collect())
    }

    /// Returns `None` unless `record` has a member's topic.
    fn get_quota(&mut self, record: &Record) -> Option<&mut Quota> {
        let Topic::Member(topic) = record.header.key.topic else {
            return None;
        };
        Some((self.quotas.entry(topic)).or_insert_with(|| Quota::new(topic.get_limits())))
    }

    /// Whether a box with a valid certificate of `invitation` is a member.
    pub fn is_admitted(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        !self.roster.is_excluded(id, invitation) && !self.is_revoked(id)
    }

    /// Like [`Self::is_admitted`], for the certificate of an unlisted box. One that a closure of an
    /// earlier release has expelled needs an open invitation.
    pub fn accepts_certificate(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        self.is_admitted(id, invitation)
            && !(self.expelled_memberships.contains_key(id)
                && self.is_invitation_closed(invitation))
    }

    /// Keeps the unauthorized `record` if it shows an expulsion that another closure could undo.
    fn record_expulsion(&mut self, record: &Arc<Record>) {
        if let Content::Membership(member) = &record.content
            && !self.is_revoked(&member.id)
            && self.roster.is_unreviewed(&member.invitation)
            && self
                .roster
                .is_in_other_closure(&member.id, &member.invitation)
        {
            self.expelled_memberships.insert(member.id, record.clone());
        }
    }

    /// Such a record must stay on flash.
    pub fn get_expelled_membership(&self, id: &RecordId) -> Option<&Arc<Record>> {
        (self.expelled_memberships.values()).find(|record| record.id == *id)
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn is_invitation_closed(&self, invitation: &PublicKey) -> bool {
        self.roster.is_closed(invitation)
    }

    pub fn is_revoked(&self, id: &NodeId) -> bool {
        self.records_by_key.contains_key(&RecordKey {
            topic: Topic::Revocation,
            signer: self.operator,
            slot: derive_slot(id),
        })
    }

    pub fn get_membership_record(&self, signer: NodeId) -> Option<&Arc<Record>> {
        self.get_by_key(&RecordKey {
            topic: Topic::Membership,
            signer,
            slot: 0,
        })
    }

    pub fn get_by_key(&self, key: &RecordKey) -> Option<&Arc<Record>> {
        self.records_by_key.get(key)
    }

    pub fn get_by_id(&self, id: &RecordId) -> Option<&Arc<Record>> {
        self.records_by_id.get(id)
    }

    /// In ID order.
    pub fn list_ids(&self, set: SetKind, ids: RangeInclusive<RecordId>) -> Vec<RecordId> {
        self.ids_by_set[set as usize].range(ids).copied().collect()
    }

    pub fn iter_revoked_ids(&self) -> impl Iterator<Item = &NodeId> {
        self.iter_topic(Topic::Revocation)
            .filter_map(|record| match &record.content {
                Content::Revocation(id) => Some(id),
                _ => None,
            })
    }

    /// Whether there is a revocation or a closure.
    pub fn has_revocations(&self) -> bool {
        let sets = &self.ids_by_set[..=SetKind::Roster as usize];
        sets.iter().any(|ids| !ids.is_empty())
    }

    /// Whether a box that lists no other member may be the last of its mesh: the operator has
    /// revoked a box or admitted this one, and no closure admits another box that is not revoked.
    pub fn may_be_last_box(&self, id: &NodeId) -> bool {
        let revoked_ids = BTreeSet::from_iter(self.iter_revoked_ids().map(IdPrefix::from));
        let lists = self.roster.admitted_boxes().values();
        let mut admitted_ids = lists.flat_map(|ids| ids.iter()).peekable();
        (!revoked_ids.is_empty() || admitted_ids.peek().is_some())
            && admitted_ids.all(|other| *other == id.into() || revoked_ids.contains(other))
    }

    pub fn iter_topic(&self, topic: Topic) -> impl Iterator<Item = &Arc<Record>> {
        let start = RecordKey {
            topic,
            signer: PublicKey::default(),
            slot: 0,
        };
        self.records_by_key
            .range(start..)
            .take_while(move |(key, _)| key.topic == topic)
            .map(|(_, record)| record)
    }

    pub fn members(&self) -> &BTreeMap<NodeId, Arc<Member>> {
        &self.members
    }

    pub fn get_member_list(&self) -> Arc<[Arc<Member>]> {
        self.member_list
            .get_or_init(|| self.members.values().cloned().collect())
            .clone()
    }

    /// The encoded size of the records.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// In the order of [`SetKind::ALL`].
    pub fn digests(&self) -> [u64; SetKind::ALL.len()] {
        self.digests
    }

    /// Of the revocations and closures.
    pub fn revocation_digest(&self) -> u64 {
        self.digests[SetKind::Revocations as usize] ^ self.digests[SetKind::Roster as usize]
    }

    pub fn compute_digest(&self) -> u64 {
        self.digests.iter().fold(0, |digest, other| digest ^ other)
    }
}

#[cfg(test)]
mod tests;
