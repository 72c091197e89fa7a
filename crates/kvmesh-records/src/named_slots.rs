//! The slots in which members store their named templates.

use std::sync::Arc;

use kvmesh_core::identity::NodeId;

use crate::content::{Content, Member};
use crate::error::MeshError;
use crate::named_template::NamedTemplate;
use crate::pending_name::PendingName;
use crate::record::Record;
use crate::record_set::{REPLICA_COUNT, RecordSet};
use crate::topic::{
    MAX_NAMED_TOTAL_BYTES, NAMED_TEMPLATE_LIMITS, NAMED_TEMPLATE_SLOTS, NAMED_TEMPLATE_TOPIC,
    RecordKey,
};

/// One member's record. Members that choose the same title and text have the same name.
#[derive(Clone, Debug)]
pub struct NamedTemplateEntry {
    pub template: NamedTemplate,
    pub author: Arc<Member>,
    /// By the operator. The name must not be used, but occupies its slot until it is withdrawn.
    pub is_removed: bool,
    /// `None` for a [`PendingName`].
    pub slot: Option<u128>,
    /// Named in a former mesh, which may be another building's. Its use must not share the text.
    pub is_private: bool,
}

/// The version of a published [`PendingName`] has a generation above 0, its tag, and a counter that
/// the later records of the slot increment.
const GENERATION_SHIFT: u32 = 48;
const TAG_SHIFT: u32 = 16;

fn get_version_tag(version: u64) -> Option<u32> {
    (version >> GENERATION_SHIFT > 0).then_some((version >> TAG_SHIFT) as u32)
}

/// Returns a version with `tag` that is at least `min_version`.
pub(crate) fn add_version_tag(min_version: u64, tag: u32) -> u64 {
    let generation = (min_version >> GENERATION_SHIFT) + 1;
    min_version.max(generation << GENERATION_SHIFT | u64::from(tag) << TAG_SHIFT)
}

impl RecordSet {
    pub fn iter_named_templates(&self) -> impl Iterator<Item = NamedTemplateEntry> {
        self.iter_topic(NAMED_TEMPLATE_TOPIC).filter_map(|record| {
            let Content::NamedTemplate(template) = &record.content else {
                return None;
            };
            Some(NamedTemplateEntry {
                template: template.clone(),
                author: self.members().get(&record.header.key.signer)?.clone(),
                is_removed: self.get_template_version(template.name()) > 0,
                slot: Some(record.header.key.slot),
                is_private: false,
            })
        })
    }

    /// Returns `None` if the box `local_id` has withdrawn or published `pending`.
    pub(crate) fn create_pending_entry(
        &self,
        local_id: NodeId,
        pending: &PendingName,
    ) -> Option<NamedTemplateEntry> {
        if (self.find_tagged_slot(local_id, pending.version_tag)).is_some() {
            return None;
        }
        Some(NamedTemplateEntry {
            template: pending.decode_template()?,
            author: self.members().get(&local_id)?.clone(),
            is_removed: self.get_template_version(&pending.name) > 0,
            slot: None,
            is_private: pending.author != local_id,
        })
    }

    /// Returns the slot in which `signer` has published the [`PendingName`] with `tag`. The name
    /// may be withdrawn since.
    pub fn find_tagged_slot(&self, signer: NodeId, tag: u32) -> Option<u128> {
        (NAMED_TEMPLATE_SLOTS.into_iter())
            .find(|slot| self.get_slot_tag(signer, *slot) == Some(tag))
    }

    fn get_slot_tag(&self, signer: NodeId, slot: u128) -> Option<u32> {
        get_version_tag(self.get_named_record(signer, slot)?.header.version)
    }

    fn get_named_record(&self, signer: NodeId, slot: u128) -> Option<&Arc<Record>> {
        let record = self.get_by_key(&RecordKey {
            topic: NAMED_TEMPLATE_TOPIC,
            signer,
            slot,
        });
        record.filter(|record| record.is_name_or_withdrawal())
    }

    /// Returns the slot of `signer` that has `body`, or else a free one for the template `name`.
    /// It leaves room for bodies of `reserved_sizes`.
    pub fn allocate_named_slot(
        &self,
        signer: NodeId,
        name: &str,
        body: &[u8],
        reserved_sizes: &[usize],
    ) -> Result<u128, MeshError> {
        if self.get_template_version(name) > 0 {
            return Err(MeshError::Naming(format!(
                "the operator has removed {name:?}"
            )));
        }
        let get_body =
            |slot| (self.get_named_record(signer, slot)).map_or(&[][..], |record| &record.body);
        if let Some(slot) = (NAMED_TEMPLATE_SLOTS.into_iter()).find(|slot| get_body(*slot) == body)
        {
            return Ok(slot);
        }
        let required_bytes = body.len()
            + reserved_sizes.iter().sum::<usize>()
            + NAMED_TEMPLATE_SLOTS
                .map(|slot| get_body(slot).len())
                .sum::<usize>();
        let mut free_slots: Vec<_> = NAMED_TEMPLATE_SLOTS
            .filter(|slot| get_body(*slot).is_empty())
            .collect();
        // Two old disks that list only each other may lack the names from a larger mesh.
        if self.members().len() < REPLICA_COUNT {
            free_slots.reverse();
        }
        // A new tag would replace the slot's earlier one.
        free_slots.sort_by_key(|slot| self.get_slot_tag(signer, *slot).is_some());
        let Some(&slot) = free_slots.first().filter(|_| {
            free_slots.len() > reserved_sizes.len()
                && required_bytes <= NAMED_TEMPLATE_LIMITS.member_bytes
        }) else {
            return Err(MeshError::Naming(format!(
                "a box names at most {} texts with {} bytes in total; withdraw one first",
                NAMED_TEMPLATE_LIMITS.slot_count, NAMED_TEMPLATE_LIMITS.member_bytes
            )));
        };
        // Beyond the total, the record would evict another resident's.
        if !(self.named_template_quota).has_space(body.len(), MAX_NAMED_TOTAL_BYTES) {
            return Err(MeshError::Naming(format!(
                "the building's named texts would exceed their limit of {MAX_NAMED_TOTAL_BYTES} bytes"
            )));
        }
        Ok(slot)
    }
}
