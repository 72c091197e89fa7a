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

/// A rendezvous box's count cannot be checked, so the weight of one template is limited, and so is
/// what all templates of one box add to the total.
const MAX_USE_COUNT: f32 = 4096.0;

#[derive(Default)]
pub struct Advertisements {
    by_slot: BTreeMap<(NodeId, u16), TemplateId>,
    /// If several boxes advertise a template, as during a partition, the latest of its rendezvous
    /// boxes counts.
    by_template: BTreeMap<TemplateId, ((NodeId, u16), Arc<Advertisement>)>,
    /// The sum over `by_template`, with each signer limited to [`MAX_USE_COUNT`].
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

    pub fn list_key_hashes(&self, signer: &NodeId) -> BTreeSet<KeyHash> {
        self.iter_signed_by(*signer)
            .flat_map(|advertisement| advertisement.key_hashes.iter().copied())
            .collect()
    }

    fn iter_signed_by(&self, signer: NodeId) -> impl Iterator<Item = &Advertisement> {
        let slots = self.by_slot.range((signer, 0)..=(signer, u16::MAX));
        slots.filter_map(|(slot, template_id)| {
            let (owner, advertisement) = self.by_template.get(template_id)?;
            (owner == slot).then_some(&**advertisement)
        })
    }

    fn sum_use_counts(&self, signer: NodeId) -> f64 {
        let use_counts =
            (self.iter_signed_by(signer)).map(|template| f64::from(template.use_count));
        use_counts.sum::<f64>().min(MAX_USE_COUNT.into())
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
        let previous_signer = (advertisement.as_ref())
            .and_then(|advertisement| self.get(&advertisement.template_id))
            .map(|(signer, _)| signer);
        let signers: BTreeSet<_> = previous_signer.into_iter().chain([slot.0]).collect();
        let sum_signers = |this: &Self| -> f64 {
            signers
                .iter()
                .map(|signer| this.sum_use_counts(*signer))
                .sum()
        };
        self.total_use_count -= sum_signers(self);
        if let Some(old_id) = self.by_slot.remove(&slot)
            && (self.by_template.get(&old_id)).is_some_and(|(owner, _)| *owner == slot)
        {
            self.by_template.remove(&old_id);
        }
        if let Some(advertisement) = advertisement {
            self.by_slot.insert(slot, advertisement.template_id);
            self.by_template
                .insert(advertisement.template_id, (slot, Arc::new(advertisement)));
        }
        self.total_use_count += sum_signers(self);
    }
}

impl Shared {
    /// Any box may be a rendezvous box under an older member list, but must not replace another's
    /// advertisement: it could withdraw the most popular templates that way.
    fn may_advertise(&self, signer: NodeId, template_id: &TemplateId) -> bool {
        let current = self.demand.advertisements.lock().get(template_id);
        current.is_none_or(|(current_signer, _)| current_signer == signer)
            || self.select_rendezvous_boxes(template_id).contains(&signer)
    }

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
            .filter(|advertisement| is_compatible && advertisement.is_well_formed())
            .filter(|advertisement| self.may_advertise(record.signer, &advertisement.template_id));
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
