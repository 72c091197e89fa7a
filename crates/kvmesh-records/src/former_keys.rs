//! Proof of the IDs that a box had before its new enrolments. It lets boxes tell a replaced
//! operator key from another building.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use kvmesh_core::identity::{KeyPair, NodeId, Signature};
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use serde::{Deserialize, Serialize};

use crate::named_template::NAME_SEPARATOR;
use crate::record::derive_slot;
use crate::view::MeshView;

const FILE: StateFile = StateFile {
    path: "identity/former-keys",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};
const SIGNATURE_CONTEXT: &str = "successor key";
const MAX_KEY_COUNT: usize = 4;
/// Fits a record of 2 KB beside the keys.
const MAX_REMOVED_NAME_COUNT: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub struct FormerKeys {
    /// Newest first. Each key has signed the ID that replaced it.
    signatures: Vec<(NodeId, Signature)>,
    /// Of the names that a former operator has removed. Their authors may have been off since.
    removed_name_hashes: Vec<u32>,
}

fn hash_name(name: &str) -> u32 {
    derive_slot(name) as u32
}

impl FormerKeys {
    pub async fn load(disk: &dyn Disk) -> io::Result<Self> {
        Ok(FILE.try_load(disk).await?.unwrap_or_default())
    }

    /// Adds `former_key`, which the key with `new_id` is about to replace, to the file on `disk`.
    pub async fn save_replacement(
        disk: &dyn Disk,
        former_key: &KeyPair,
        new_id: NodeId,
        former_view: &MeshView,
    ) -> io::Result<()> {
        let (mut keys, former_id) = (Self::load(disk).await?, former_key.public_key());
        // An interrupted enrolment has signed another ID.
        keys.signatures.retain(|(id, _)| *id != former_id);
        (keys.signatures).insert(0, (former_id, former_key.sign(SIGNATURE_CONTEXT, &new_id)));
        keys.signatures.truncate(MAX_KEY_COUNT);
        for name in former_view.get_template_names() {
            if name.contains(NAME_SEPARATOR)
                && !keys.removed_name_hashes.contains(&hash_name(&name))
            {
                keys.removed_name_hashes.insert(0, hash_name(&name));
            }
        }
        keys.removed_name_hashes.truncate(MAX_REMOVED_NAME_COUNT);
        FILE.save(disk, &keys).await
    }

    pub fn is_empty(&self) -> bool {
        self.signatures.is_empty()
    }

    /// Whether these keys of another box, `member_id`, show that the `name` of `author` may have ended:
    /// it was removed, or another copy of the author's disk has enrolled and can have withdrawn it.
    pub fn outdates_name(&self, member_id: NodeId, name: &str, author: NodeId) -> bool {
        let authors = BTreeSet::from([author]);
        self.removed_name_hashes.contains(&hash_name(name))
            || [false, true].into_iter().all(|verifies_signatures| {
                self.find_former_id(member_id, &authors, verifies_signatures)
                    .is_some()
            })
    }

    /// Returns the first ID in `former_ids` from which the keys lead to `member_id`.
    fn find_former_id(
        &self,
        member_id: NodeId,
        former_ids: &BTreeSet<NodeId>,
        verifies_signatures: bool,
    ) -> Option<NodeId> {
        let mut successor = member_id;
        for (id, signature) in self.signatures.iter().take(MAX_KEY_COUNT) {
            if verifies_signatures {
                id.verify(SIGNATURE_CONTEXT, &successor, signature).ok()?;
            }
            if former_ids.contains(id) {
                return Some(*id);
            }
            successor = *id;
        }
        None
    }
}

/// Whether the boxes that both meshes have are more than half of `former_ids` and of `members`.
/// Without `verifies_signatures`, it is a cheap upper bound.
pub fn is_same_building(
    former_ids: &BTreeSet<NodeId>,
    members: &BTreeMap<NodeId, FormerKeys>,
    verifies_signatures: bool,
) -> bool {
    let common_ids: BTreeSet<_> = (members.iter())
        .filter_map(|(id, keys)| {
            (former_ids.get(id).copied())
                .or_else(|| keys.find_former_id(*id, former_ids, verifies_signatures))
        })
        .collect();
    2 * common_ids.len() > former_ids.len().max(members.len())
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
