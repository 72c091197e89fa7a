//! Limits that depend on when a record arrives: how often a member rewrites its records, and how
//! many boxes an open invitation enrols. A box neither stores nor forwards a record that it refuses.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::budget::BudgetLimit;
use kvmesh_core::identity::{NodeId, PublicKey};
use kvmesh_platform::rate_limiter::NestedRateLimiter;

use crate::content::Content;
use crate::name_version::are_concurrent_names;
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
/// Receivers allow this multiple of the limits that a box applies to its own namings. It covers a
/// restart of that box, and different arrival times and member counts.
const NAMING_LIMIT_FACTOR: f64 = 3.0;

fn create_limiter(factor: f64) -> NestedRateLimiter<NodeId> {
    let [member_limit, total_limit] =
        [MEMBER_REWRITE_LIMIT, TOTAL_REWRITE_LIMIT].map(|limit| BudgetLimit {
            burst: factor * limit.burst,
            refill_per_s: factor * limit.refill_per_s,
        });
    NestedRateLimiter::new(member_limit, total_limit)
}

fn compute_cost(size_bytes: usize, records: &RecordSet) -> f64 {
    let box_count = records.members().len().max(MIN_CHARGED_BOX_COUNT);
    (size_bytes.max(MIN_CHARGED_BYTES) * box_count) as f64
}

#[derive(Default)]
pub struct Admission {
    /// By topic and by whether the slots are those of named templates. Other members can cause a
    /// box's advertisements, which must not use up the budget of its names.
    rewrite_limiters: BTreeMap<(Topic, bool), NestedRateLimiter<NodeId>>,
    /// Counts all members' namings, and refuses only those of this box.
    naming_limiter: Option<NestedRateLimiter<NodeId>>,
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
            || stored.is_some_and(|stored| {
                !record.is_newer_than(stored) && !are_concurrent_names(record, stored)
            })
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
        let is_named = record.is_name_or_withdrawal();
        // Each withdrawal follows a naming, which was charged.
        if is_named
            && record.body.is_empty()
            && stored.is_some_and(|stored| !stored.body.is_empty() && record.is_newer_than(stored))
        {
            return true;
        }
        // A joining box receives all first versions at once.
        if is_named && stored.is_some() {
            self.admit_naming(key.signer, record.body.len(), records);
        }
        let cost = compute_cost(record.encoded.len(), records);
        let limiter = (self.rewrite_limiters.entry((key.topic, is_named)))
            .or_insert_with(|| create_limiter(if is_named { NAMING_LIMIT_FACTOR } else { 1.0 }));
        if stored.is_some() {
            return limiter.try_spend(key.signer, cost);
        }
        // A joining box needs all first versions. They count, because a member can free its slots.
        limiter.charge_key(key.signer, cost);
        true
    }

    /// Returns whether `signer` may name a text of `body_bytes` within the limits of its receivers.
    pub fn admit_naming(&mut self, signer: NodeId, body_bytes: usize, records: &RecordSet) -> bool {
        (self
            .naming_limiter
            .get_or_insert_with(|| create_limiter(1.0)))
        .try_spend(signer, compute_cost(body_bytes, records))
    }

    pub fn get_naming_debt(&self, signer: NodeId) -> f64 {
        (self.naming_limiter.as_ref()).map_or(0.0, |limiter| limiter.get_key_debt(&signer))
    }

    /// `debt` is an earlier process's result of [`Self::get_naming_debt`].
    pub fn add_naming_debt(&mut self, signer: NodeId, debt: f64) {
        (self
            .naming_limiter
            .get_or_insert_with(|| create_limiter(1.0)))
        .charge_key(signer, debt);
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
