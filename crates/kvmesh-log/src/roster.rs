//! The entries that close invitations. All closures of an invitation are in effect, so a box stays
//! a member only if each lists it. See journal/roster.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::identity::{KeyPair, PublicKey};
use kvmesh_records::{Closure, IdPrefix, MeshView, RecordId};

use crate::sync::ItemId;
use crate::{Entry, EntryBody, EntryError, EntryId, Key, Register, Value};

/// The closures of releases up to 0.6.0 have a lower version.
const REVIEWED_VERSION: u64 = 2;

/// Returns `None` unless `entry` closes an invitation.
pub fn decode_closure(entry: &Arc<Entry>) -> Option<Closure> {
    let body = entry.body();
    let (Key::Roster(invitation), Value::Roster(ids)) = (body.key, &body.value) else {
        return None;
    };
    Some(Closure {
        id: RecordId::from_prefix(&entry.id().0),
        invitation,
        admitted_boxes: ids.clone(),
        is_unreviewed: body.version < REVIEWED_VERSION,
    })
}

pub fn iter_entries(register: &Register) -> impl Iterator<Item = &Arc<Entry>> {
    let keys = Key::Roster(PublicKey([0; 32]))..=Key::Roster(PublicKey([u8::MAX; 32]));
    register
        .iter_keys(keys)
        .flat_map(|key| register.list_entries(key))
}

/// In ID order.
pub fn list_ids(register: &Register) -> BTreeSet<EntryId> {
    iter_entries(register).map(|entry| entry.id()).collect()
}

pub fn list_closures(register: &Register) -> Vec<Closure> {
    iter_entries(register).filter_map(decode_closure).collect()
}

/// Every entry counts, so it needs neither a time nor parents, and a repetition is the same entry.
pub(crate) fn create_body(
    invitation: PublicKey,
    admitted_boxes: impl IntoIterator<Item = IdPrefix>,
    version: u64,
) -> EntryBody {
    EntryBody {
        key: Key::Roster(invitation),
        value: Value::Roster(BTreeSet::from_iter(admitted_boxes).into_iter().collect()),
        version,
        supersedes: Vec::new(),
        issued_unix_ms: 0,
        nonce: [0; 16],
    }
}

pub fn sign_closure(
    key_pair: &KeyPair,
    invitation: PublicKey,
    admitted_boxes: impl IntoIterator<Item = IdPrefix>,
) -> Result<Arc<Entry>, EntryError> {
    let body = create_body(invitation, admitted_boxes, REVIEWED_VERSION);
    Entry::sign(&key_pair.public_key(), key_pair, body)
}

/// Returns the closures that end the effect of bug S3, each with the boxes that it admits. `view`
/// must list all members.
///
/// A closure of 0.6.0 or earlier expelled a relabeled box, but left it in the closure of its first
/// invitation. Such a box is admitted there, and neither listed nor revoked.
pub fn plan_review(view: &MeshView) -> Vec<(PublicKey, Vec<IdPrefix>)> {
    let (records, roster) = (&view.records, view.records.roster());
    let lists = roster.admitted_boxes();
    if lists.len() < 2
        || !lists
            .keys()
            .any(|invitation| roster.is_unreviewed(invitation))
    {
        return Vec::new();
    }
    let known_ids = records.members().keys().chain(records.iter_revoked_ids());
    let known_ids = BTreeSet::from_iter(known_ids.map(IdPrefix::from));
    let mut closures = Vec::new();
    for (invitation, ids) in lists {
        let (kept_ids, omitted_ids): (Vec<_>, Vec<_>) =
            ids.iter().partition(|id| known_ids.contains(id));
        // A box that lacks most members has lost them, or is still downloading them.
        if omitted_ids.len() >= known_ids.len() {
            return Vec::new();
        }
        if roster.is_unreviewed(invitation) || !omitted_ids.is_empty() {
            closures.push((*invitation, kept_ids));
        }
    }
    closures
}
