//! Limits that depend on when a record arrives: how often a member rewrites its records, and how
//! many boxes an open invitation enrols. A box neither stores nor forwards a record that it refuses.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::rate_limiter::NestedRateLimiter;

use crate::content::Content;
use crate::record::{MAX_MEMBER_COUNT, Record, RecordId};
use crate::record_set::RecordSet;
use crate::topic::Topic;

/// Above a whole building, and low enough to leave room for other invitations' boxes.
pub const MAX_BOXES_PER_OPEN_INVITATION: usize = 1500;

/// Per member and topic, in bytes times boxes, because every box receives a record. With 600 boxes
/// that is 166 small records at once and then one every 200 s, or about 10 packets/s in the mesh.
const MEMBER_REWRITE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 100e6,
    refill_per_s: 3000.0,
};
/// Per topic. The holder of an open invitation can be many members.
const TOTAL_REWRITE_LIMIT: BudgetLimit = BudgetLimit {
    burst: 10e9,
    refill_per_s: 100_000.0,
};
/// A smaller record takes as many packets.
const MIN_CHARGED_BYTES: usize = 1000;
/// Bounds the flash writes in a small mesh.
const MIN_CHARGED_BOX_COUNT: usize = 100;

fn compute_cost(size_bytes: usize, records: &RecordSet) -> f64 {
    let box_count = records.members().len().max(MIN_CHARGED_BOX_COUNT);
    (size_bytes.max(MIN_CHARGED_BYTES) * box_count) as f64
}

#[derive(Default)]
pub struct Admission {
    rewrite_limiters: BTreeMap<Topic, NestedRateLimiter<NodeId>>,
    /// Boxes can disagree on who came last, and would download these at every repair.
    excess_membership_ids: BTreeSet<RecordId>,
    /// The source of the last refused record, which may be its only holder.
    pub refused_peer: Option<NodeId>,
}

impl Admission {
    /// A later repair brings a refused rewrite, if it is still the latest version.
    pub fn admit_record(&mut self, record: &Record, records: &RecordSet) -> bool {
        let key = record.header.key;
        if key.topic.is_operator_topic() {
            self.excess_membership_ids.clear();
            return true;
        }
        let stored = records.get_by_key(&key);
        if records.get_by_id(&record.id).is_some()
            || stored.is_some_and(|stored| !record.is_newer_than(stored))
        {
            return true;
        }
        if let Content::Membership(member) = &record.content
            && stored.is_none()
            && is_invitation_full(records, &member.invitation, std::iter::empty())
        {
            if self.excess_membership_ids.len() < MAX_MEMBER_COUNT {
                self.excess_membership_ids.insert(record.id);
            }
            return false;
        }
        // The set refuses or defers the records of others, whose keys must take no memory here.
        if !records.members().contains_key(&key.signer) {
            return true;
        }
        let cost = compute_cost(record.encoded.len(), records);
        let limiter = self
            .rewrite_limiters
            .entry(key.topic)
            .or_insert_with(|| NestedRateLimiter::new(MEMBER_REWRITE_LIMIT, TOTAL_REWRITE_LIMIT));
        if stored.is_some() {
            return limiter.try_spend(key.signer, cost);
        }
        // A joining box needs all first versions. They count, because a member can free its slots.
        limiter.charge_key(key.signer, cost);
        true
    }

    pub fn is_excess_membership(&self, id: &RecordId) -> bool {
        self.excess_membership_ids.contains(id)
    }
}

/// `unlisted_invitations` has an item for each peer that was authorized but is not listed yet.
pub fn is_invitation_full<'a>(
    records: &'a RecordSet,
    invitation: &PublicKey,
    unlisted_invitations: impl ExactSizeIterator<Item = &'a PublicKey>,
) -> bool {
    let members = records.members().values();
    members.len() + unlisted_invitations.len() >= MAX_BOXES_PER_OPEN_INVITATION
        && !records.is_invitation_closed(invitation)
        && (members.map(|member| &member.invitation))
            .chain(unlisted_invitations)
            .filter(|other| *other == invitation)
            .count()
            >= MAX_BOXES_PER_OPEN_INVITATION
}

/// Whether a new box is refused, at least if it has one particular open invitation.
pub fn is_zone_full<'a>(
    records: &'a RecordSet,
    unlisted_invitations: impl ExactSizeIterator<Item = &'a PublicKey>,
) -> bool {
    let members = records.members().values();
    if members.len() + unlisted_invitations.len() < MAX_BOXES_PER_OPEN_INVITATION {
        return false;
    }
    let mut counts = BTreeMap::<_, usize>::new();
    let invitations = members
        .map(|member| &member.invitation)
        .chain(unlisted_invitations);
    invitations.for_each(|invitation| *counts.entry(invitation).or_default() += 1);
    counts.retain(|invitation, _| !records.is_invitation_closed(invitation));
    records.members().len() >= MAX_MEMBER_COUNT
        || counts
            .values()
            .any(|count| *count >= MAX_BOXES_PER_OPEN_INVITATION)
}
