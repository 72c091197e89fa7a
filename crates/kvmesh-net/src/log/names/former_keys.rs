//! Proof of the IDs that a box had before its new enrolments. It lets boxes tell a replaced
//! operator key from another building.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use kvmesh_log::legacy::names::hash_ended_namings;
use kvmesh_log::{Key, NameHash, Register, Value};
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use kvmesh_records::derive_slot;
use serde::{Deserialize, Serialize};

use super::FormerName;

const FILE: StateFile = StateFile {
    path: "identity/former-keys",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};
const SIGNATURE_CONTEXT: &str = "successor key";
const MAX_KEY_COUNT: usize = 4;
/// Fits a record of 2 KB beside the keys.
const MAX_REMOVED_NAME_COUNT: usize = 256;
/// Each box selects other ones, so a majority of the building covers them all.
const MAX_WITHDRAWN_NAME_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct FormerKeys {
    /// Newest first. Each key has signed the ID that replaced it.
    signatures: Vec<(NodeId, Signature)>,
    /// Of the names that a former operator has removed. Their authors may have been off since.
    /// Those of withdrawn namings follow, because an author's disk may be a backup.
    removed_name_hashes: Vec<u32>,
}

/// `box_id` identifies the mesh of the removal, because a later operator may accept `name`. That is
/// a [`NameHash`], or a string in the files of 0.7.0.
fn hash_removal(name: impl Serialize, box_id: NodeId) -> u32 {
    derive_slot(&(name, box_id)) as u32
}

fn hash_name_in_effect(name: impl Serialize, author: NodeId) -> u32 {
    derive_slot(&("in effect", name, author)) as u32
}

fn hash_withdrawal(name: NameHash, author: NodeId) -> u32 {
    derive_slot(&("withdrawn", name, author)) as u32
}

/// Stands for every name of `author` without a [`hash_name_in_effect`], because its checkpoint has
/// replaced its older withdrawals.
fn hash_checkpoint(author: NodeId) -> u32 {
    derive_slot(&("checkpoint", author)) as u32
}

/// Returns the hashes of the withdrawn names of `author`, and of its ended namings whose names are
/// unknown. Those of its names in effect precede the latter, even in a truncated list, because it may
/// have named such a text again.
fn hash_namings(register: &Register, author: NodeId) -> Vec<u32> {
    let entries = register.list_author_entries(author).into_iter();
    let checkpoint = register.get_effective(&Key::NameCheckpoint(author));
    let ended_hashes: Vec<_> = entries
        .flat_map(|entry| hash_ended_namings(entry))
        .chain(checkpoint.map(|_| hash_checkpoint(author)))
        .collect();
    let hash_name = |key: &Key| {
        let (name, entry) = (key.get_name_hash()?, register.get_effective(key)?);
        match entry.body().value {
            Value::Removed => (!entry.is_imported()).then(|| hash_withdrawal(name, author)),
            _ => (!ended_hashes.is_empty()).then(|| hash_name_in_effect(name, author)),
        }
    };
    let keys = register.iter_keys(Key::get_name_range(author));
    keys.filter_map(hash_name)
        .chain(ended_hashes.clone())
        .collect()
}

/// Returns the names that the operator has removed without ever publishing a text under them.
fn list_removed_names(register: &Register) -> Vec<NameHash> {
    let has_no_text = |key: &&Key| {
        let mut entries = register.list_entries(key).iter();
        matches!(key, Key::Template(_)) && entries.all(|entry| entry.body().value == Value::Removed)
    };
    let keys = register.iter_keys(..).filter(has_no_text);
    keys.filter_map(Key::get_name_hash).collect()
}

impl FormerKeys {
    pub async fn load(disk: &dyn Disk) -> io::Result<Self> {
        Ok(FILE.try_load(disk).await?.unwrap_or_default())
    }

    /// Adds `former_key`, which the key with `new_id` is about to replace, to the file on `disk`.
    pub(super) async fn save_replacement(
        disk: &dyn Disk,
        former_key: &KeyPair,
        new_id: NodeId,
        register: &Register,
        member_ids: &BTreeSet<NodeId>,
    ) -> io::Result<()> {
        let (mut keys, former_id) = (Self::load(disk).await?, former_key.public_key());
        // An interrupted enrolment has signed another ID.
        keys.signatures.retain(|(id, _)| *id != former_id);
        (keys.signatures).insert(0, (former_id, former_key.sign(SIGNATURE_CONTEXT, &new_id)));
        keys.signatures.truncate(MAX_KEY_COUNT);
        for name in list_removed_names(register) {
            let hash = hash_removal(name, former_id);
            if !keys.removed_name_hashes.contains(&hash) {
                keys.removed_name_hashes.insert(0, hash);
            }
        }
        let mut authors = Vec::from_iter(member_ids.iter().copied());
        authors.sort_by_cached_key(|id| derive_slot(&(id, former_id)));
        let hashes: Vec<_> = (authors.into_iter())
            .flat_map(|author| hash_namings(register, author))
            .filter(|hash| !keys.removed_name_hashes.contains(hash))
            .take(MAX_WITHDRAWN_NAME_COUNT)
            .collect();
        keys.removed_name_hashes.extend(hashes);
        keys.removed_name_hashes.truncate(MAX_REMOVED_NAME_COUNT);
        FILE.save(disk, &keys).await
    }

    pub fn is_empty(&self) -> bool {
        self.signatures.is_empty()
    }

    /// Whether this box had `id` before one of its enrolments.
    pub fn contains_id(&self, id: &NodeId) -> bool {
        self.signatures.iter().any(|(former_id, _)| former_id == id)
    }

    /// Whether these keys of the box `member_id` show a removal or withdrawal of `former` in its mesh
    /// or a later one.
    pub fn shows_removal(&self, member_id: NodeId, former: &FormerName) -> bool {
        let ids = Vec::from_iter(self.iter_former_ids(member_id, false));
        let is_former_member = |id: &NodeId| former.former_member_ids.contains(id);
        let Some(index) = ids.iter().rposition(is_former_member) else {
            return false;
        };
        let (name, author) = (&former.name, former.author);
        let name_hash = NameHash::compute(name);
        let is_listed = |hash: u32| self.removed_name_hashes.contains(&hash);
        let is_in_effect = is_listed(hash_name_in_effect(name_hash, author))
            || is_listed(hash_name_in_effect(name, author));
        let is_removed_in = |id: &NodeId| {
            is_listed(hash_removal(name_hash, *id)) || is_listed(hash_removal(name, *id))
        };
        ids[..=index].iter().any(is_removed_in)
            // The first builds of 0.7.0 hashed the name alone.
            || is_listed(derive_slot(name) as u32)
            || is_listed(hash_withdrawal(name_hash, author))
            || (!is_in_effect && (is_listed(former.tag) || is_listed(hash_checkpoint(author))))
    }

    /// Whether these keys prove that the box `member_id` had the ID `former_id`.
    pub fn proves_former_id(&self, member_id: NodeId, former_id: NodeId) -> bool {
        self.contains_id(&former_id)
            && (self.iter_former_ids(member_id, true)).any(|id| id == former_id)
    }

    /// Iterates over the IDs from which the keys lead to `member_id`, newest first.
    fn iter_former_ids(
        &self,
        member_id: NodeId,
        verifies_signatures: bool,
    ) -> impl Iterator<Item = NodeId> {
        let signatures = self.signatures.iter().take(MAX_KEY_COUNT);
        signatures.scan(member_id, move |successor, (id, signature)| {
            if verifies_signatures {
                id.verify(SIGNATURE_CONTEXT, successor, signature).ok()?;
            }
            *successor = *id;
            Some(*id)
        })
    }
}

/// Whether the boxes that both meshes have are more than half of `former_ids` and of `members`.
/// A box with several IDs in a mesh counts once. Without `verifies_signatures`, it is a cheap upper bound.
pub fn is_same_building(
    former_ids: &BTreeSet<NodeId>,
    members: &BTreeMap<NodeId, FormerKeys>,
    verifies_signatures: bool,
) -> bool {
    let (mut common_ids, mut replaced_ids) = (BTreeSet::new(), BTreeSet::new());
    for (id, keys) in members {
        let ids = Vec::from_iter(keys.iter_former_ids(*id, verifies_signatures));
        let common_id = [id]
            .into_iter()
            .chain(&ids)
            .find(|id| former_ids.contains(id));
        common_ids.extend(common_id.copied());
        replaced_ids.extend(ids);
    }
    let is_current = |id: &&NodeId| !replaced_ids.contains(*id);
    let former_count = (former_ids.iter())
        .filter(|id| is_current(id) || common_ids.contains(*id))
        .count();
    2 * common_ids.len() > former_count.max(members.keys().filter(is_current).count())
}

#[test]
fn building_needs_a_majority_of_both_meshes_with_distinct_valid_keys() {
    let create_key = |seed: u8| KeyPair::from_seed([seed; 32]);
    let former_ids = BTreeSet::from([1, 2, 3].map(|seed| create_key(seed).public_key()));
    // Each member claims the first seed's ID, with a signature of the second seed's key.
    let check_members = |claims: &[(u8, u8)]| {
        let members = (10..)
            .zip(claims)
            .map(|(seed, (claimed_seed, signer_seed))| {
                let id = create_key(seed).public_key();
                let signature = create_key(*signer_seed).sign(SIGNATURE_CONTEXT, &id);
                (
                    id,
                    FormerKeys {
                        signatures: vec![(create_key(*claimed_seed).public_key(), signature)],
                        ..FormerKeys::default()
                    },
                )
            });
        is_same_building(&former_ids, &members.collect(), true)
    };
    assert!(check_members(&[(1, 1), (2, 2), (7, 7)]));
    assert!(!check_members(&[(1, 1)]));
    assert!(!check_members(&[(1, 1), (1, 1)]));
    assert!(!check_members(&[(1, 1), (2, 7)]));
    assert!(!check_members(&[(1, 1), (2, 2), (7, 7), (8, 8)]));
}
