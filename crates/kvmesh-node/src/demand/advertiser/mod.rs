//! A rendezvous box's advertisements: publishing and withdrawing them.

pub mod holders;
pub mod table;
mod uses;

use std::sync::Arc;

use derive_new::new;
use kvmesh_core::attestation::Attestation;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::key::BLOCK_TOKENS;
use kvmesh_core::template::{Advertisement, TemplateText, TemplateVersion};
use kvmesh_net::mesh::{MemberTopic, Urgency};
use parking_lot::{Mutex, MutexGuard};

use super::advertisements::Advertisements;
use super::advertiser::table::{AdvertisedState, RendezvousTable};
use crate::environment::Environment;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;

/// A text that ends with the time of day is used for a minute.
const MIN_VARIANT_LIFETIME_S: f64 = 150.0;

#[derive(new)]
pub struct Advertiser {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    advertisements: Arc<Advertisements>,
    #[new(into)]
    table: Mutex<RendezvousTable>,
}

impl Advertiser {
    /// The attestations that another box needs besides its own, once this box has them all.
    pub fn list_advertised_attestations(
        &self,
        version: TemplateVersion,
    ) -> Option<Vec<Attestation>> {
        if !self.env.policy.attests {
            return Some(Vec::new());
        }
        let certificate = self.trust.get_signed_certificate(version)?;
        let is_marked = self
            .templates
            .get_published_index()
            .find_by_anchor(version.anchor)
            .is_empty();
        let signers = if is_marked {
            vec![self.env.local_id()]
        } else {
            self.trust
                .select_own_signers(version.anchor, &certificate)?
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
            && (is_short
                || !self
                    .advertisements
                    .list_advertisements(is_sibling)
                    .is_empty())
            && !self
                .table
                .lock()
                .is_recurring(&version.id, MIN_VARIANT_LIFETIME_S)
    }

    /// Tells the mesh if the template is trending, newly attested or much more popular.
    pub fn update_advertisement(&self, version: TemplateVersion) -> Option<()> {
        // A box that is alone values its blocks by its own uses, which an advertisement would replace.
        (self.env.count_members() > 1 && self.table.lock().contains(&version.id)).then_some(())?;
        let text = self.templates.library().get_text(&version.id)?;
        self.templates
            .library()
            .may_send_text(&version.id)
            .then_some(())?;
        let attestations = self.list_advertised_attestations(version);
        let certificate = self.templates.library().get_certificate(version);
        let current = self.advertisements.get_index().get(&version);
        // An advertisement without matching signatures is of no use to the holders.
        let current = current.filter(|(_, current)| {
            let is_confirmed = |attestation: &&Attestation| {
                (certificate.as_ref()).is_some_and(|own| own.is_confirmed_by(attestation))
            };
            let confirmed_count = current.attestations.iter().filter(is_confirmed).count();
            // A signer may have been revoked, displaced or replaced since.
            let is_outdated = attestations.as_ref().is_some_and(|own| {
                *own != current.attestations
                    && !self.trust.is_completed_by(version, &current.attestations)
                    && self.trust.is_completed_by(version, own)
            });
            confirmed_count >= attestations.as_ref().map_or(0, Vec::len) && !is_outdated
        });
        let state = match (&attestations, current) {
            (None, _) => AdvertisedState::Unattested,
            (Some(_), None) => AdvertisedState::Missing,
            (Some(_), Some((_, current))) => AdvertisedState::Current(current.use_count.into()),
        };
        let now_s = self.env.get_uptime_s();
        // In a burst, lookups time out and reach the second rendezvous box too.
        if self.advertisements.get_index().is_trending(&version) {
            self.table.lock().record_advertised_trend(&version.id);
        }
        let urgency = (self.table.lock()).claim_advertisement(&version.id, state, now_s)?;
        self.table
            .lock()
            .may_advertise(&version.id, MIN_VARIANT_LIFETIME_S, now_s)
            .then_some(())?;
        let template = self.templates.resolve_template(text)?;
        let description = Advertisement::new(version, template.base, &template.layout);
        (template.version == version).then_some(())?;
        if self.is_transient_variant(&description)
            && self.table.lock().postpone_advertisement(&version.id, now_s)
        {
            return None;
        }
        let assignment = (self.table.lock()).assign_slot(&version.id, &template.text, now_s)?;
        let advertisement = Advertisement {
            // A decayed count below 1 would reveal the time of a sole user's last prompt.
            use_count: assignment.use_count.max(1.0) as f32,
            sponsor: assignment.sole_user.filter(|_| !template.is_published()),
            attestations: attestations.unwrap_or_default(),
            trending_text: (urgency == Urgency::Immediate).then(|| (*template.text).clone()),
            ..description
        };
        let topic = MemberTopic::TemplateAdvertisement;
        self.env
            .publish_record(topic, assignment.slot, encode(&advertisement), urgency);
        // The first count of a published template is its origin's request, not a use.
        let priority = assignment.use_count - 0.5 + f64::from(!template.is_published());
        (self.env.mesh.as_ref()?).set_advertisement_priority(assignment.slot, priority as u16);
        Some(())
    }

    /// Returns the advertised texts that the library has, and postpones their expiry there. The table's
    /// own copies may be older than a withdrawal, and so are never served.
    pub fn retain_advertised_texts(&self) -> Vec<Arc<TemplateText>> {
        let (library, mut texts) = (
            self.templates.library(),
            self.table.lock().list_advertised(),
        );
        texts.retain(|text| {
            let id = text.derive_id(&self.env.key_space.fingerprint);
            let is_known = library.get_text(&id).is_some();
            if is_known {
                library.insert_text(id, text, self.env.get_uptime_s());
            }
            is_known
        });
        texts
    }

    pub fn withdraw_expired_advertisements(&self) {
        self.retain_advertised_texts();
        let slots = (self.table.lock()).remove_expired(self.env.get_uptime_s());
        self.clear_slots(slots, Urgency::Lazy);
        self.remove_trending_texts();
    }

    /// After a trend, every box would store the text for as long as the advertisement.
    fn remove_trending_texts(&self) {
        let (topic, now_s) = (MemberTopic::TemplateAdvertisement, self.env.get_uptime_s());
        let records = self
            .env
            .mesh
            .iter()
            .flat_map(|mesh| mesh.get_records(topic));
        for record in records.filter(|record| record.signer == self.env.local_id()) {
            if let Ok(mut advertisement) = decode::<Advertisement>(&record.body)
                && advertisement.trending_text.take().is_some()
                && !self
                    .table
                    .lock()
                    .is_trending(&advertisement.version.id, now_s)
            {
                (self.env).publish_record(
                    topic,
                    record.slot,
                    encode(&advertisement),
                    Urgency::Lazy,
                );
            }
        }
    }

    pub fn clear_slots(&self, slots: impl IntoIterator<Item = u16>, urgency: Urgency) {
        for slot in slots {
            self.env.publish_record(
                MemberTopic::TemplateAdvertisement,
                slot,
                Vec::new(),
                urgency,
            );
        }
    }

    pub fn lock_table(&self) -> MutexGuard<'_, RendezvousTable> {
        self.table.lock()
    }
}
