//! The slots in which members store their named templates.

use std::sync::Arc;

use kvmesh_core::identity::NodeId;

use crate::content::{Content, Member};
use crate::error::MeshError;
use crate::name_version::{NameVersion, get_counter};
use crate::named_template::NamedTemplate;
use crate::pending_name::PendingName;
use crate::record::{Header, Record};
use crate::record_set::RecordSet;
use crate::topic::{
    MAX_NAMED_MEMBER_BYTES, MAX_NAMED_TOTAL_BYTES, NAMED_TEMPLATE_LIMITS, NAMED_TEMPLATE_SLOTS,
    NAMED_TEMPLATE_TOPIC, RecordKey,
};

/// One member's record. Members that choose the same title and text have the same name.
#[derive(Clone, Debug)]
pub struct NamedTemplateEntry {
    pub template: NamedTemplate,
    pub author: Arc<Member>,
    /// By the operator. The name must not be used, but occupies its slot until it is withdrawn.
    pub is_removed: bool,
    /// `None` for a [`PendingName`].
    pub header: Option<Header>,
    /// Named in a former mesh, which may be another building's. Its use must not share the text.
    pub is_private: bool,
}

impl RecordSet {
    /// An author's name can have several records, if different disks signed them.
    pub fn iter_named_templates(&self) -> impl Iterator<Item = NamedTemplateEntry> {
        let latest_records = self.iter_topic(NAMED_TEMPLATE_TOPIC);
        let records = latest_records.flat_map(|latest| self.iter_versions(latest));
        records.filter_map(|record| {
            let Content::NamedTemplate(template) = &record.content else {
                return None;
            };
            Some(NamedTemplateEntry {
                template: template.clone(),
                author: self.members().get(&record.header.key.signer)?.clone(),
                is_removed: self.get_template_version(template.name()) > 0,
                header: Some(record.header),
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
        if (self.find_tagged_record(local_id, pending.version_tag)).is_some() {
            return None;
        }
        Some(NamedTemplateEntry {
            template: pending.decode_template()?,
            author: self.members().get(&local_id)?.clone(),
            is_removed: self.get_template_version(&pending.name) > 0,
            header: None,
            is_private: pending.author != local_id,
        })
    }

    /// Returns the record in which `signer` published the [`PendingName`] with `tag`, or its successor.
    pub fn find_tagged_record(&self, signer: NodeId, tag: u32) -> Option<&Arc<Record>> {
        self.iter_named_records(signer)
            .find(|record| NameVersion::decode(record.header.version).contains_tag(tag))
    }

    /// Iterates over the names and withdrawals of `signer` that are in effect.
    pub fn iter_named_records(&self, signer: NodeId) -> impl Iterator<Item = &Arc<Record>> {
        (NAMED_TEMPLATE_SLOTS.filter_map(move |slot| self.get_named_record(signer, slot)))
            .flat_map(|latest| self.iter_versions(latest))
    }

    /// Iterates over the withdrawals of `signer` in effect that directly follow their naming.
    pub fn iter_replayable_withdrawals(
        &self,
        signer: NodeId,
    ) -> impl Iterator<Item = &Arc<Record>> {
        self.iter_named_records(signer).filter(|record| {
            record.body.is_empty() && get_counter(record.header.version) == Some(1)
        })
    }

    pub(crate) fn get_named_record(&self, signer: NodeId, slot: u128) -> Option<&Arc<Record>> {
        let record = self.get_by_key(&RecordKey {
            topic: NAMED_TEMPLATE_TOPIC,
            signer,
            slot,
        });
        record.filter(|record| record.is_name_or_withdrawal())
    }

    /// In the order of their use.
    pub(crate) fn list_free_slots(&self, signer: NodeId) -> Vec<u128> {
        let iter_versions = |slot| {
            let latest = self.get_named_record(signer, slot).into_iter();
            latest.flat_map(|latest| self.iter_versions(latest))
        };
        // Releases up to 0.6.0 start at the first slot, and discard a name that shares one.
        let mut free_slots: Vec<_> = NAMED_TEMPLATE_SLOTS
            .rev()
            .filter(|slot| iter_versions(*slot).all(|record| record.body.is_empty()))
            .collect();
        // A version identifies only the last two namings of its slot, so the slots take turns.
        free_slots.sort_by_key(|slot| {
            let latest = self.get_named_record(signer, *slot);
            latest.map(|record| NameVersion::decode(record.header.version).generation)
        });
        free_slots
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
        let free_slots = self.list_free_slots(signer);
        let Some(&slot) = free_slots.first().filter(|_| {
            free_slots.len() > reserved_sizes.len() && required_bytes <= MAX_NAMED_MEMBER_BYTES
        }) else {
            return Err(MeshError::Naming(format!(
                "a box names at most {} texts with {} bytes in total; withdraw one first",
                NAMED_TEMPLATE_LIMITS.slot_count, MAX_NAMED_MEMBER_BYTES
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
