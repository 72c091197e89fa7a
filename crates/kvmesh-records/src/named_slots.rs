//! The slots in which members store their named templates.

use std::sync::Arc;

use kvmesh_core::identity::NodeId;

use crate::content::{Content, Member};
use crate::error::MeshError;
use crate::named_template::NamedTemplate;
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
    pub slot: u128,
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
                slot: record.header.key.slot,
            })
        })
    }

    /// Returns the slot of `signer` that has `body`, or else a free one for the template `name`.
    pub fn allocate_named_slot(
        &self,
        signer: NodeId,
        name: &str,
        body: &[u8],
    ) -> Result<u128, MeshError> {
        if self.get_template_version(name) > 0 {
            return Err(MeshError::Naming(format!(
                "the operator has removed {name:?}"
            )));
        }
        let get_body = |slot| {
            let record = self.get_by_key(&RecordKey {
                topic: NAMED_TEMPLATE_TOPIC,
                signer,
                slot,
            });
            (record.filter(|record| record.is_name_or_withdrawal()))
                .map_or(&[][..], |record| &record.body)
        };
        if let Some(slot) = (NAMED_TEMPLATE_SLOTS.into_iter()).find(|slot| get_body(*slot) == body)
        {
            return Ok(slot);
        }
        let required_bytes = body.len()
            + NAMED_TEMPLATE_SLOTS
                .map(|slot| get_body(slot).len())
                .sum::<usize>();
        // An old disk that lists too few members for a quorum may lack the names from a larger mesh.
        let preferred_slot = match self.members().len() {
            REPLICA_COUNT.. => NAMED_TEMPLATE_SLOTS.start,
            ..=1 => NAMED_TEMPLATE_SLOTS.end,
            _ => NAMED_TEMPLATE_SLOTS
                .start
                .midpoint(NAMED_TEMPLATE_SLOTS.end),
        };
        let free_slot = NAMED_TEMPLATE_SLOTS
            .filter(|slot| get_body(*slot).is_empty())
            .min_by_key(|slot| (*slot < preferred_slot, slot.abs_diff(preferred_slot)));
        let Some(slot) = free_slot.filter(|_| required_bytes <= NAMED_TEMPLATE_LIMITS.member_bytes)
        else {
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
