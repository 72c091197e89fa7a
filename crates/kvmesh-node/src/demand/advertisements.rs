//! The advertisements of all rendezvous boxes, indexed by template.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::{Advertisement, TemplateId, TemplateText};
use kvmesh_net::mesh::MemberRecord;

use crate::shared::Shared;

/// A rendezvous box's count cannot be checked, so one template's weight is limited.
const MAX_USE_COUNT: f32 = 4096.0;

#[derive(Default)]
pub struct Advertisements {
    by_slot: BTreeMap<(NodeId, u16), TemplateId>,
    /// If several boxes advertise a template, as during a partition, the latest counts.
    by_template: BTreeMap<TemplateId, ((NodeId, u16), Arc<Advertisement>)>,
    pub total_use_count: f64,
    review_cursor: TemplateId,
}

impl Advertisements {
    /// The advertisement, and the box that has its text.
    pub fn get(&self, template_id: &TemplateId) -> Option<(NodeId, Arc<Advertisement>)> {
        self.by_template
            .get(template_id)
            .map(|((signer, _), advertisement)| (*signer, advertisement.clone()))
    }

    pub fn list_with_blocks(&self, key_hashes: &BTreeSet<KeyHash>) -> Vec<Arc<Advertisement>> {
        let advertisements = self
            .by_template
            .values()
            .map(|(_, advertisement)| advertisement);
        advertisements
            .filter(|advertisement| {
                advertisement
                    .key_hashes
                    .iter()
                    .any(|key_hash| key_hashes.contains(key_hash))
            })
            .cloned()
            .collect()
    }

    /// The next `count` templates in a cyclic order.
    pub fn take_next_for_review(&mut self, count: usize) -> Vec<TemplateId> {
        let cursor = self.review_cursor;
        let cycle = self
            .by_template
            .range((Bound::Excluded(cursor), Bound::Unbounded))
            .chain(self.by_template.range(..=cursor));
        let template_ids: Vec<_> = cycle
            .take(count)
            .map(|(template_id, _)| *template_id)
            .collect();
        self.review_cursor = template_ids.last().copied().unwrap_or(cursor);
        template_ids
    }

    fn set_slot(&mut self, slot: (NodeId, u16), advertisement: Option<Advertisement>) {
        let old_id = self.by_slot.remove(&slot).filter(|old_id| {
            self.by_template
                .get(old_id)
                .is_some_and(|(owner, _)| *owner == slot)
        });
        let mut replaced: Vec<_> = old_id
            .and_then(|old_id| self.by_template.remove(&old_id))
            .into_iter()
            .collect();
        if let Some(advertisement) = advertisement {
            self.total_use_count += f64::from(advertisement.use_count);
            self.by_slot.insert(slot, advertisement.template_id);
            replaced.extend(
                self.by_template
                    .insert(advertisement.template_id, (slot, Arc::new(advertisement))),
            );
        }
        self.total_use_count -= replaced
            .iter()
            .map(|(_, old)| f64::from(old.use_count))
            .sum::<f64>();
    }
}

impl Shared {
    /// Returns the advertised template, and its text if it is trending.
    pub fn load_advertisement(
        &self,
        record: &MemberRecord,
    ) -> Option<(TemplateId, Option<TemplateText>)> {
        let signer = self.mesh.as_ref()?.get_member(&record.signer);
        let is_compatible =
            signer.is_none_or(|signer| signer.fingerprint == self.key_space.fingerprint);
        let mut advertisement = decode::<Advertisement>(&record.body)
            .ok()
            .filter(|advertisement| is_compatible && advertisement.is_well_formed());
        let result = advertisement.as_mut().map(|advertisement| {
            advertisement.use_count = advertisement.use_count.min(MAX_USE_COUNT);
            (
                advertisement.template_id,
                advertisement.trending_text.take(),
            )
        });
        self.demand
            .advertisements
            .lock()
            .set_slot((record.signer, record.slot), advertisement);
        result
    }
}
