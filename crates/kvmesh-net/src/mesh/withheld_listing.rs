//! What a restarted box tells a peer that may be revoked: the versions of its published and named
//! templates, without names, sizes or texts. See journal/bugs/W26-one-restarted-peer.md.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_control::protocol::{
    Announcement, ListResponse, MAX_ANNOUNCEMENT_COUNT, WITHHELD_SIZE_BYTES,
};
use kvmesh_core::identity::PublicKey;
use kvmesh_records::{Record, RecordId, RecordKey, Topic, derive_slot, split_name_version};

use super::state::State;

/// Replaces the ID in an announcement.
#[derive(Clone, Copy)]
struct VersionTag {
    key_hash: u32,
    /// Of a published template: the low bits of the version, and then the first bits of the ID, which breaks ties.
    rank: u32,
}

impl VersionTag {
    fn new(record: &Record) -> Self {
        if record.is_name_or_withdrawal() {
            let (root, rank) = split_name_version(record.header.version);
            let key_hash = derive_slot(&(record.header.key, root)) as u32;
            return Self { key_hash, rank };
        }
        let id_prefix = u16::from_be_bytes([record.id.0[0], record.id.0[1]]);
        Self {
            key_hash: derive_slot(&record.header.key) as u32,
            rank: (record.header.version as u32) << 16 | u32::from(id_prefix),
        }
    }

    fn encode_id(self) -> RecordId {
        RecordId((u64::from(self.key_hash) << 32 | u64::from(self.rank)).to_le_bytes())
    }

    fn decode_id(id: RecordId) -> Self {
        let bits = u64::from_le_bytes(id.0);
        Self {
            key_hash: (bits >> 32) as u32,
            rank: bits as u32,
        }
    }
}

impl State {
    fn iter_version_tags(&self) -> impl Iterator<Item = VersionTag> {
        (self.records.iter_confirmed(None))
            .filter(|record| {
                record.header.key.topic == Topic::Template || record.is_name_or_withdrawal()
            })
            .map(|record| VersionTag::new(record))
    }

    /// A real cursor would reveal a key, so its slot is an offset. It precedes every key, so that an
    /// ordinary listing from it is complete.
    pub(super) fn list_withheld_templates(&self, cursor: Option<RecordKey>) -> ListResponse {
        let (mut page, offset) = (
            self.list_own_record(),
            cursor.map_or(0, |key| key.slot as usize),
        );
        let capacity = MAX_ANNOUNCEMENT_COUNT - page.announcements.len();
        let mut tags = self.iter_version_tags().skip(offset);
        page.announcements
            .extend(tags.by_ref().take(capacity).map(|tag| Announcement {
                id: tag.encode_id(),
                size_bytes: WITHHELD_SIZE_BYTES,
            }));
        page.next_cursor = tags.next().map(|_| RecordKey {
            topic: Topic::Revocation,
            signer: PublicKey::default(),
            slot: (offset + capacity) as u128,
        });
        page
    }

    /// Whether `page` is from [`State::list_withheld_templates`], and shows a change that this box lacks.
    pub(super) fn lacks_withheld_template(&self, page: &ListResponse) -> bool {
        let own_ranks = std::cell::LazyCell::new(|| {
            // Sorted, so that the highest rank of concurrent names remains.
            let tags = self.iter_version_tags().map(|tag| (tag.key_hash, tag.rank));
            BTreeMap::from_iter(BTreeSet::from_iter(tags))
        });
        (page.announcements.iter())
            .filter(|item| item.size_bytes == WITHHELD_SIZE_BYTES)
            .map(|item| VersionTag::decode_id(item.id))
            .any(|tag| {
                (own_ranks.get(&tag.key_hash))
                    .is_none_or(|rank| tag.rank.wrapping_sub(*rank) as i32 > 0)
            })
    }
}
