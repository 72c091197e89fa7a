//! Proof of the IDs that a box had before its new enrolments. It lets boxes tell a replaced
//! operator key from another building.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use kvmesh_log::legacy::names::hash_ended_namings;
use kvmesh_log::{Entry, EntryId, Key, NameHash, Register, Value};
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
/// Of a version in [`append_version`]. The other 16 bits tell it from a hash.
const MAX_VERSION: u64 = (1 << 48) - 1;

#[derive(Default, Serialize, Deserialize)]
pub struct FormerKeys {
    /// Newest first. Each key has signed the ID that replaced it.
    signatures: Vec<(NodeId, Signature)>,
    /// Of the names that a former operator has removed. Their authors may have been off since.
    /// Those of withdrawn namings follow, because an author's disk may be a backup. See also
    /// [`append_version`].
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
/// replaced its older withdrawals, or the operator has kept none of its names.
fn hash_checkpoint(author: NodeId) -> u32 {
    derive_slot(&("checkpoint", author)) as u32
}

/// Returns 0 for an imported entry, which precedes all of its author's others.
pub(super) fn get_clock_version(entry: &Entry) -> u64 {
    match entry.is_imported() {
        true => 0,
        false => entry.body().version.min(MAX_VERSION),
    }
}

/// Stands for an empty list of kept names. It identifies the list, and exceeds every naming's version.
pub(super) fn compute_list_version(list_id: &EntryId) -> u64 {
    MAX_VERSION - u64::from(derive_slot(list_id) as u32)
}

/// Returns `hash`, followed by two words with the `version` of its entry, because that has ended no
/// later naming. Boxes of 0.8.0 take those words for hashes of other names.
fn append_version(hash: u32, version: u64) -> Vec<u32> {
    vec![hash, hash << 16 | (version >> 32) as u32, version as u32]
}

/// Returns the hashes of the withdrawn names of `author`, and of its ended namings whose names are
/// unknown. Those of its names in effect precede the latter, even in a truncated list, because it may
/// have named such a text again.
fn hash_namings(register: &Register, author: NodeId) -> Vec<Vec<u32>> {
    let entries = register.list_author_entries(author);
    if entries.is_empty() && register.has_final_list(author) {
        let lists = register.list_heads(&Key::KeptNames(author)).iter();
        return lists
            .map(|list| append_version(hash_checkpoint(author), compute_list_version(&list.id())))
            .collect();
    }
    let checkpoints = register.list_entries(&Key::NameCheckpoint(author)).iter();
    let checkpoint_version = checkpoints.map(|entry| get_clock_version(entry)).max();
    let ended_hashes: Vec<_> = (entries.into_iter())
        .flat_map(|entry| hash_ended_namings(entry))
        .map(|hash| vec![hash])
        .chain(checkpoint_version.map(|version| append_version(hash_checkpoint(author), version)))
        .collect();
    let hash_name = |key: &Key| {
        let (name, entry) = (key.get_name_hash()?, register.get_effective(key)?);
        match entry.body().value {
            Value::Removed => (!entry.is_imported())
                .then(|| append_version(hash_withdrawal(name, author), get_clock_version(entry))),
            _ => (!ended_hashes.is_empty()).then(|| vec![hash_name_in_effect(name, author)]),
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
        let mut authors = register.list_authors_with_lists();
        authors.retain(|id| !member_ids.contains(id));
        authors.extend(member_ids);
        // Another copy of this disk may be older, and must find the withdrawals of this one.
        authors.sort_by_cached_key(|id| (*id != former_id, derive_slot(&(id, former_id))));
        let list = &mut keys.removed_name_hashes;
        let items: Vec<_> = (authors.into_iter())
            .flat_map(|author| hash_namings(register, author))
            .filter(|item| !list.windows(item.len()).any(|other| other == item))
            .take(MAX_WITHDRAWN_NAME_COUNT)
            .collect();
        for item in items {
            if list.len() + item.len() > MAX_REMOVED_NAME_COUNT {
                break;
            }
            list.extend(item);
        }
        keys.removed_name_hashes.truncate(MAX_REMOVED_NAME_COUNT);
        FILE.save(disk, &keys).await
    }

    pub(super) fn from_signatures(signatures: Vec<(NodeId, Signature)>) -> Self {
        Self {
            signatures,
            ..Self::default()
        }
    }

    pub(super) fn get_signatures(&self) -> &[(NodeId, Signature)] {
        &self.signatures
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
        self.shows_later_removal(member_id, former, 0, &[])
    }

    /// Like [`Self::shows_removal`], but ignores the author's entries that precede `version`, and the
    /// lists of kept names with `replaced_list_versions`.
    pub(super) fn shows_later_removal(
        &self,
        member_id: NodeId,
        former: &FormerName,
        version: u64,
        replaced_list_versions: &[u64],
    ) -> bool {
        let ids = Vec::from_iter(self.iter_former_ids(member_id, false));
        let is_former_member = |id: &NodeId| former.former_member_ids.contains(id);
        let Some(index) = ids.iter().rposition(is_former_member) else {
            return false;
        };
        let (name, author) = (&former.name, former.author);
        let name_hash = NameHash::compute(name);
        let is_listed = |hash: u32| self.removed_name_hashes.contains(&hash);
        let is_later = |hash| {
            let mut versions = self.list_versions(hash).into_iter();
            versions.any(|other| other >= version && !replaced_list_versions.contains(&other))
        };
        let is_in_effect = is_listed(hash_name_in_effect(name_hash, author))
            || is_listed(hash_name_in_effect(name, author));
        let is_removed_in = |id: &NodeId| {
            is_listed(hash_removal(name_hash, *id)) || is_listed(hash_removal(name, *id))
        };
        ids[..=index].iter().any(is_removed_in)
            // The first builds of 0.7.0 hashed the name alone.
            || is_listed(derive_slot(name) as u32)
            || is_later(hash_withdrawal(name_hash, author))
            || (!is_in_effect && (is_listed(former.tag) || is_later(hash_checkpoint(author))))
    }

    /// Returns the versions that follow `hash`. Boxes of 0.8.0 have published none, which
    /// counts as the highest possible one.
    fn list_versions(&self, hash: u32) -> Vec<u64> {
        let hashes = &self.removed_name_hashes;
        let indices = (0..hashes.len()).filter(|index| hashes[*index] == hash);
        let versions = indices.map(|index| match hashes[index + 1..] {
            [high, low, ..] if high >> 16 == hash & 0xffff => {
                Some(u64::from(high & 0xffff) << 32 | u64::from(low))
            }
            _ => None,
        });
        match Vec::from_iter(versions.flatten()) {
            versions if versions.is_empty() && hashes.contains(&hash) => vec![MAX_VERSION],
            versions => versions,
        }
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
    let (common_count, mesh_sizes) = count_common_boxes(former_ids, members, verifies_signatures);
    mesh_sizes.iter().all(|size| 2 * common_count > *size)
}

/// Like [`is_same_building`], but it also holds if most former boxes have failed, or most are new.
pub fn may_be_same_building(
    former_ids: &BTreeSet<NodeId>,
    members: &BTreeMap<NodeId, FormerKeys>,
) -> bool {
    let (common_count, mesh_sizes) = count_common_boxes(former_ids, members, false);
    mesh_sizes.iter().any(|size| 2 * common_count > *size)
}

/// Also returns the numbers of boxes in `former_ids` and in `members`.
fn count_common_boxes(
    former_ids: &BTreeSet<NodeId>,
    members: &BTreeMap<NodeId, FormerKeys>,
    verifies_signatures: bool,
) -> (usize, [usize; 2]) {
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
    let member_count = members.keys().filter(is_current).count();
    (common_ids.len(), [former_count, member_count])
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
