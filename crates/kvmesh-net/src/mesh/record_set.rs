//! The latest authorized record of each key. Two boxes that have exchanged their records have the
//! same digests, whatever the order of arrival.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use kvmesh_core::identity::{NodeId, PublicKey};

use super::quota::Quota;
use super::record::{Content, MAX_MEMBER_COUNT, Record, RecordId, RecordKey, Topic, derive_slot};
use super::{Member, MemberTopic, PublishedTemplate};

/// The digests of all buckets fit in one datagram, and a `u128` selects any subset.
pub const BUCKET_COUNT: usize = 128;

fn get_bucket_index(id: RecordId) -> usize {
    usize::from(id.0[0]) % BUCKET_COUNT
}

/// Whether `id` is in one of the buckets of `bucket_mask`.
pub fn is_in_buckets(id: RecordId, bucket_mask: u128) -> bool {
    bucket_mask >> get_bucket_index(id) & 1 == 1
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InsertError {
    #[error("the same or a newer version is stored")]
    Outdated,
    /// A record that is still in transit may change this.
    #[error("the signer is not a member, or is not trusted for the topic")]
    Unauthorized,
    #[error("the signer's quota, or its share of the space for the topic, is full")]
    QuotaExceeded,
}

pub struct RecordSet {
    operator: PublicKey,
    records_by_key: BTreeMap<RecordKey, Arc<Record>>,
    records_by_id: BTreeMap<RecordId, Arc<Record>>,
    quotas: BTreeMap<MemberTopic, Quota>,
    bucket_digests: [u64; BUCKET_COUNT],
    members: BTreeMap<NodeId, Arc<Member>>,
    member_list: OnceLock<Arc<[Arc<Member>]>>,
    /// The encoded size of all records that were ever removed or replaced.
    pub removed_bytes: u64,
}

impl RecordSet {
    pub fn new(operator: PublicKey) -> Self {
        Self {
            operator,
            records_by_key: BTreeMap::new(),
            records_by_id: BTreeMap::new(),
            quotas: BTreeMap::new(),
            bucket_digests: [0; BUCKET_COUNT],
            members: BTreeMap::new(),
            member_list: OnceLock::new(),
            removed_bytes: 0,
        }
    }

    /// `stored_records` are in key order, and may include outdated ones.
    pub fn from_stored(operator: PublicKey, stored_records: &[Arc<Record>]) -> Self {
        let mut records = Self::new(operator);
        for record in stored_records {
            let _ = records.insert(record);
        }
        records
    }

    /// Returns the records that `record` replaced, displaced or deprived of their authorization.
    pub fn insert(&mut self, record: &Arc<Record>) -> Result<Vec<Arc<Record>>, InsertError> {
        let key = record.header.key;
        if self
            .get_by_key(&key)
            .is_some_and(|stored| !record.is_newer_than(stored))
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
        self.toggle_digest(record.id);
        if let Content::Membership(member) = &record.content {
            self.members.insert(member.id, member.clone());
            self.member_list.take();
        }
        match key.topic {
            Topic::Revocation | Topic::InvitationClosure => {
                self.remove_unauthorized(Topic::Membership, &mut removed);
                for topic in MemberTopic::ALL {
                    self.remove_unauthorized(Topic::Member(topic), &mut removed);
                }
            }
            Topic::Template if !removed.is_empty() => {
                self.remove_unauthorized(Topic::Member(MemberTopic::DigestList), &mut removed);
            }
            _ => {}
        }
        Ok(removed)
    }

    fn remove_unauthorized(&mut self, topic: Topic, removed: &mut Vec<Arc<Record>>) {
        let keys: Vec<_> = self
            .iter_topic(topic)
            .filter(|record| !self.is_authorized(record))
            .map(|record| record.header.key)
            .collect();
        if let Topic::Member(topic) = topic {
            let quota = self.get_quota(topic);
            keys.iter()
                .for_each(|key| quota.free_slot(key.signer, key.slot));
        }
        removed.extend(keys.iter().filter_map(|key| self.remove(key)));
    }

    fn remove(&mut self, key: &RecordKey) -> Option<Arc<Record>> {
        let record = self.records_by_key.remove(key)?;
        self.records_by_id.remove(&record.id);
        self.removed_bytes += record.encoded.len() as u64;
        self.toggle_digest(record.id);
        if key.topic == Topic::Membership {
            self.members.remove(&key.signer);
            self.member_list.take();
        }
        Some(record)
    }

    fn toggle_digest(&mut self, id: RecordId) {
        self.bucket_digests[get_bucket_index(id)] ^= u64::from_le_bytes(id.0);
    }

    fn is_authorized(&self, record: &Record) -> bool {
        match &record.content {
            Content::Membership(member) => self.is_admitted(&member.id, &member.invitation),
            Content::Member(record) => {
                self.members.contains_key(&record.signer)
                    && (record.topic != MemberTopic::DigestList
                        || self
                            .iter_templates()
                            .any(|template| template.trusted_boxes.contains(&record.signer)))
            }
            _ => true,
        }
    }

    /// Returns the keys of the records that `record` displaces.
    fn allocate_space(&mut self, record: &Record) -> Result<Vec<RecordKey>, InsertError> {
        let key = record.header.key;
        let is_full =
            self.members.len() >= MAX_MEMBER_COUNT && !self.members.contains_key(&key.signer);
        let slots = match key.topic {
            Topic::Membership if is_full => None,
            Topic::Member(topic) => {
                (self.get_quota(topic)).allocate_slot(key.signer, key.slot, record.body.len())
            }
            _ => Some(Vec::new()),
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

    fn get_quota(&mut self, topic: MemberTopic) -> &mut Quota {
        (self.quotas.entry(topic)).or_insert_with(|| Quota::new(topic.get_limits()))
    }

    /// Whether a box with a valid certificate of `invitation` is a member.
    pub fn is_admitted(&self, id: &NodeId, invitation: &PublicKey) -> bool {
        let closure = self.get_operator_record(Topic::InvitationClosure, derive_slot(invitation));
        let is_excluded = matches!(
            closure.map(|record| &record.content),
            Some(Content::InvitationClosure(closure)) if !closure.admitted_boxes.contains(id)
        );
        !is_excluded && !self.is_revoked(id)
    }

    pub fn is_invitation_closed(&self, invitation: &PublicKey) -> bool {
        self.get_operator_record(Topic::InvitationClosure, derive_slot(invitation))
            .is_some()
    }

    pub fn is_revoked(&self, id: &NodeId) -> bool {
        self.get_operator_record(Topic::Revocation, derive_slot(id))
            .is_some()
    }

    pub fn get_operator_record(&self, topic: Topic, slot: u128) -> Option<&Arc<Record>> {
        self.get_by_key(&RecordKey {
            topic,
            signer: self.operator,
            slot,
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

    /// Iterates in key order over the records after `cursor`, or over all.
    pub fn iter_after(&self, cursor: Option<RecordKey>) -> impl Iterator<Item = &Arc<Record>> {
        let start = cursor.map_or(Bound::Unbounded, Bound::Excluded);
        self.records_by_key
            .range((start, Bound::Unbounded))
            .map(|(_, record)| record)
    }

    /// Iterates over the revocations and invitation closures after `cursor`, or over all.
    pub fn iter_revocations(
        &self,
        cursor: Option<RecordKey>,
    ) -> impl Iterator<Item = &Arc<Record>> {
        (self.iter_after(cursor)).take_while(|record| record.header.key.topic.is_revocation_topic())
    }

    pub fn has_revocations(&self) -> bool {
        self.iter_revocations(None).next().is_some()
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

    /// Skips removed templates.
    pub fn iter_templates(&self) -> impl Iterator<Item = &PublishedTemplate> {
        self.iter_topic(Topic::Template)
            .filter_map(|record| match &record.content {
                Content::Template(template)
                    if template.text.is_some() || template.staged_text.is_some() =>
                {
                    Some(template)
                }
                _ => None,
            })
    }

    /// In name order.
    pub fn get_templates(&self) -> Vec<PublishedTemplate> {
        let mut templates: Vec<_> = self.iter_templates().cloned().collect();
        templates.sort_by(|left, right| left.name.cmp(&right.name));
        templates
    }

    pub fn members(&self) -> &BTreeMap<NodeId, Arc<Member>> {
        &self.members
    }

    pub fn get_member_list(&self) -> Arc<[Arc<Member>]> {
        self.member_list
            .get_or_init(|| self.members.values().cloned().collect())
            .clone()
    }

    pub fn bucket_digests(&self) -> &[u64; BUCKET_COUNT] {
        &self.bucket_digests
    }

    pub fn compute_revocation_digest(&self) -> u64 {
        (self.iter_revocations(None))
            .fold(0, |digest, record| digest ^ u64::from_le_bytes(record.id.0))
    }

    pub fn compute_digest(&self) -> u64 {
        self.bucket_digests
            .iter()
            .fold(0, |digest, bucket| digest ^ bucket)
    }
}
