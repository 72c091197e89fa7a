//! The advertisements of all rendezvous boxes, indexed by template.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kvmesh_core::attestation::ASKED_VERIFIER_COUNT;
use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::{Advertisement, MAX_USE_COUNT, TemplateText, TemplateVersion};
use kvmesh_net::mesh::MemberRecord;

use crate::shared::Shared;

#[derive(Default)]
pub struct Advertisements {
    by_slot: BTreeMap<(NodeId, u16), TemplateVersion>,
    /// If several boxes advertise a template, as during a partition, the latest of its rendezvous
    /// boxes counts.
    by_template: BTreeMap<TemplateVersion, ((NodeId, u16), Arc<Advertisement>)>,
    /// The sum over `by_template`, with each signer limited to [`MAX_USE_COUNT`].
    pub total_use_count: f64,
    review_cursor: usize,
}

impl Advertisements {
    /// The advertisement, and the box that has its text.
    pub fn get(&self, version: &TemplateVersion) -> Option<(NodeId, Arc<Advertisement>)> {
        self.by_template
            .get(version)
            .map(|((signer, _), advertisement)| (*signer, advertisement.clone()))
    }

    /// The mean length of the templates, without their published prefixes.
    pub fn compute_mean_token_count(&self) -> Option<f64> {
        let token_counts = (self.by_template.values())
            .map(|(_, template)| f64::from(template.token_count - template.published_token_count));
        (!self.by_template.is_empty())
            .then(|| token_counts.sum::<f64>() / self.by_template.len() as f64)
    }

    pub fn list_key_hashes(&self, signer: &NodeId) -> BTreeSet<KeyHash> {
        (self.by_template.values())
            .filter(|((owner, _), advertisement)| {
                owner == signer || advertisement.sponsor == Some(*signer)
            })
            .flat_map(|(_, advertisement)| advertisement.key_hashes.iter().copied())
            .collect()
    }

    fn iter_signed_by(&self, signer: NodeId) -> impl Iterator<Item = &Advertisement> {
        let slots = self.by_slot.range((signer, 0)..=(signer, u16::MAX));
        slots.filter_map(|(slot, version)| {
            let (owner, advertisement) = self.by_template.get(version)?;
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
    pub fn take_next_for_review(&mut self, count: usize) -> Vec<TemplateVersion> {
        self.review_cursor = (self.review_cursor + count) % self.by_template.len().max(1);
        let cycle = self.by_template.keys().cycle().skip(self.review_cursor);
        cycle
            .take(count.min(self.by_template.len()))
            .copied()
            .collect()
    }

    fn set_slot(&mut self, slot: (NodeId, u16), advertisement: Option<Advertisement>) {
        let previous_signer = (advertisement.as_ref())
            .and_then(|advertisement| self.get(&advertisement.version))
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
            self.by_slot.insert(slot, advertisement.version);
            self.by_template
                .insert(advertisement.version, (slot, Arc::new(advertisement)));
        }
        self.total_use_count += sum_signers(self);
    }
}

impl Shared {
    /// Any box may be a rendezvous box under an older member list, but must not replace another's
    /// advertisement: it could withdraw the most popular templates that way.
    fn may_advertise(&self, signer: NodeId, version: &TemplateVersion) -> bool {
        let current = self.demand.advertisements.lock().get(version);
        current.is_none_or(|(current_signer, _)| current_signer == signer)
            || (self
                .select_verifiers(version.anchor)
                .iter()
                .take(ASKED_VERIFIER_COUNT))
            .any(|id| *id == signer)
    }

    /// Completes this box's certificate with the signatures in the template's advertisement.
    pub fn apply_advertised_attestations(&self, version: TemplateVersion) -> Option<()> {
        let (_, advertisement) = self.demand.advertisements.lock().get(&version)?;
        // Counting first saves ranking the verifiers in the usual case.
        let attestation_count = self.library.get_certificate(version)?.attestations().len();
        if attestation_count < ASKED_VERIFIER_COUNT + 1 || !self.is_attested(version) {
            self.store_attestations(version, &advertisement.attestations);
        }
        Some(())
    }

    /// Returns the advertised template, and its text if it is trending.
    pub fn load_advertisement(
        &self,
        record: &MemberRecord,
    ) -> Option<(TemplateVersion, Option<TemplateText>)> {
        let signer = self.mesh.as_ref()?.get_member(&record.signer);
        let is_compatible =
            signer.is_none_or(|signer| signer.fingerprint == self.key_space.fingerprint);
        let mut advertisement = decode::<Advertisement>(&record.body)
            .ok()
            .filter(|advertisement| is_compatible && advertisement.is_well_formed())
            .filter(|advertisement| self.may_advertise(record.signer, &advertisement.version));
        let result = advertisement.as_mut().map(|advertisement| {
            advertisement.use_count = advertisement.use_count.min(MAX_USE_COUNT);
            (advertisement.version, advertisement.trending_text.take())
        });
        self.demand
            .advertisements
            .lock()
            .set_slot((record.signer, record.slot), advertisement);
        result
    }
}
