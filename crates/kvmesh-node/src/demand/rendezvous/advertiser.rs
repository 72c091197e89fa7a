//! A rendezvous box's advertisements: publishing, handing over and withdrawing them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::attestation::Attestation;
use kvmesh_core::codec::encode;
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::template::{Advertisement, TemplateVersion};
use kvmesh_net::mesh::{MemberTopic, Urgency};

use super::RequestKind;
use super::table::AdvertisedState;
use crate::shared::Shared;

/// Lets an edit reach the new rendezvous box, which cannot resolve the template before.
const HANDOVER_DELAY: Duration = Duration::from_secs(10);
/// A text that ends with the time of day is used for a minute.
const MIN_VARIANT_LIFETIME_S: f64 = 150.0;

impl Shared {
    /// The attestations that another box needs besides its own, once this box has them all.
    pub fn list_advertised_attestations(
        &self,
        version: TemplateVersion,
    ) -> Option<Vec<Attestation>> {
        if !self.policy.attests {
            return Some(Vec::new());
        }
        let certificate = self.get_signed_certificate(version)?;
        let is_marked = self
            .published
            .lock()
            .find_by_anchor(version.anchor)
            .is_empty();
        let signers = if is_marked {
            vec![self.local_id()]
        } else {
            self.select_own_signers(version.anchor, &certificate)?
                .into()
        };
        signers
            .iter()
            .map(|id| certificate.get_attestation(id))
            .collect()
    }

    /// Whether `template` only changes the end of a known text, and has not been in use for long.
    fn is_transient_variant(&self, template: &Advertisement) -> bool {
        let (version, front) = (
            template.version,
            &template.key_hashes[..template.key_hashes.len() - 1],
        );
        let is_sibling = |other: &Advertisement| {
            other.version.id != version.id
                && other.version.anchor == version.anchor
                && other.key_hashes.starts_with(front)
        };
        let is_short =
            ((template.token_count - template.published_token_count) as usize) < BLOCK_TOKENS / 4;
        template.is_marked()
            && (is_short || !self.list_advertisements(is_sibling).is_empty())
            && !self
                .demand
                .rendezvous_table
                .lock()
                .is_recurring(&version.id, MIN_VARIANT_LIFETIME_S)
    }

    /// Tells the mesh if the template is trending, newly attested or much more popular.
    pub fn update_advertisement(&self, version: TemplateVersion) -> Option<()> {
        self.demand
            .rendezvous_table
            .lock()
            .contains(&version.id)
            .then_some(())?;
        let text = self.library.get_text(&version.id)?;
        let attestations = self.list_advertised_attestations(version);
        let certificate = self.library.get_certificate(version);
        let current = self.demand.advertisements.lock().get(&version);
        // An advertisement without matching signatures is of no use to the holders.
        let current = current.filter(|(_, current)| {
            let is_confirmed = |attestation: &&Attestation| {
                (certificate.as_ref()).is_some_and(|own| own.is_confirmed_by(attestation))
            };
            let confirmed_count = current.attestations.iter().filter(is_confirmed).count();
            confirmed_count >= attestations.as_ref().map_or(0, Vec::len)
        });
        let state = match (&attestations, current) {
            (None, _) => AdvertisedState::Unattested,
            (Some(_), None) => AdvertisedState::Missing,
            (Some(_), Some((_, current))) => AdvertisedState::Current(current.use_count.into()),
        };
        let now_s = self.get_uptime_s();
        let urgency =
            (self.demand.rendezvous_table.lock()).claim_advertisement(&version.id, state, now_s)?;
        let template = self.resolve_template(text)?;
        let description = Advertisement::new(version, template.base, &template.layout);
        (template.version == version && !self.is_transient_variant(&description)).then_some(())?;
        let assignment = (self.demand.rendezvous_table.lock()).assign_slot(
            &version.id,
            &template.text,
            now_s,
        )?;
        let advertisement = Advertisement {
            use_count: assignment.use_count as f32,
            sponsor: assignment.sole_user.filter(|_| !template.is_published()),
            attestations: attestations.unwrap_or_default(),
            trending_text: (urgency == Urgency::Immediate).then(|| (*template.text).clone()),
            ..description
        };
        let topic = MemberTopic::TemplateAdvertisement;
        self.publish_record(topic, assignment.slot, encode(&advertisement), urgency);
        self.mesh
            .as_ref()?
            .set_advertisement_priority(assignment.slot, (assignment.use_count - 0.5) as u16);
        Some(())
    }

    /// Passes on the advertised templates whose base is among `edited_names`. Without names, passes
    /// on all that an earlier edit or a change of the members moved to another box.
    pub fn hand_over_templates(self: &Arc<Self>, edited_names: Option<&BTreeSet<String>>) {
        let mut texts = self.demand.rendezvous_table.lock().list_advertised();
        texts.retain(|text| {
            edited_names.is_none_or(|names| text.base_name.iter().any(|name| names.contains(name)))
        });
        for template in texts
            .into_iter()
            .filter_map(|text| self.resolve_template(text))
        {
            let version = template.version;
            let verifiers = self.select_advertisers(version.anchor);
            let current = self.demand.advertisements.lock().get(&version);
            if current.is_some_and(|(signer, _)| signer == self.local_id())
                && verifiers.contains(&self.local_id())
            {
                continue;
            }
            let shared = self.clone();
            self.platform.spawn(async move {
                tokio::time::sleep(HANDOVER_DELAY).await;
                let table = &shared.demand.rendezvous_table;
                let use_count = table
                    .lock()
                    .get_use_count(&version.id, shared.get_uptime_s())
                    as f32;
                for verifier in verifiers {
                    let kind = RequestKind::Handover { use_count };
                    if shared
                        .call_rendezvous(verifier, version, 0, kind)
                        .await
                        .is_none()
                    {
                        continue;
                    }
                    if verifier != shared.local_id() {
                        let now_s = shared.get_uptime_s();
                        (shared.library).insert_text(version.id, &template.text, false, now_s);
                        let slot = table.lock().end_advertisement(&version.id);
                        shared.clear_slots(slot, Urgency::Lazy);
                    }
                    break;
                }
            });
        }
    }

    pub fn withdraw_expired_advertisements(&self) {
        let slots = (self.demand.rendezvous_table.lock()).remove_expired(self.get_uptime_s());
        self.clear_slots(slots, Urgency::Lazy);
    }

    pub(super) fn clear_slots(&self, slots: impl IntoIterator<Item = u16>, urgency: Urgency) {
        for slot in slots {
            self.publish_record(
                MemberTopic::TemplateAdvertisement,
                slot,
                Vec::new(),
                urgency,
            );
        }
    }
}
