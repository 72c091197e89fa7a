//! How a template gets its two signatures: the holder's side and the verifier's.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::attestation::{ASKED_VERIFIER_COUNT, Attestation, Certificate};
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::{TemplateText, TemplateVersion};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use crate::background::Purpose;
use crate::shared::Shared;
use crate::templates::{PublishedText, Template};

/// Added to the expected duration of a verifier's computation: its text pull and a prompt of its own.
const VERIFICATION_MARGIN: Duration = Duration::from_secs(10);
const INITIAL_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After a failure, prompts with the template cause no request to its verifiers for this long.
const RETRY_DELAY: Duration = Duration::from_secs(120);
/// Per peer, because a request with any invalid signature costs a tokenization and a connection.
const EVIDENCE_INTERVAL: Duration = Duration::from_secs(5);
/// A requester is charged only once its text has arrived, and could fill all tasks by withholding texts.
const MAX_REQUESTER_VERIFICATION_COUNT: usize = 16;
/// Per maintenance interval, so that a mesh without working verifiers stays quiet.
const MAX_RETRIED_TEMPLATE_COUNT: usize = 4;

impl Shared {
    /// Whether other boxes would accept this box's state of the template.
    pub fn is_attested(&self, version: TemplateVersion) -> bool {
        (self.library.get_certificate(version)).is_some_and(|certificate| {
            self.select_own_signers(version.anchor, &certificate)
                .is_some()
        })
    }

    /// The certificate of the template, if this box computed and signed it.
    pub fn get_signed_certificate(&self, version: TemplateVersion) -> Option<Certificate> {
        (self.library.get_certificate(version))
            .filter(|certificate| certificate.get_attestation(&self.local_id()).is_some())
    }

    /// Merges `certificate` into the library's certificate of the template.
    pub fn store_certificate(&self, version: TemplateVersion, certificate: Certificate) {
        let signers = self.rank_signers(version, certificate.attestations());
        self.library
            .insert_certificate(version, certificate, &signers);
    }

    /// Adds those of `attestations` that match the library's certificate of the template.
    pub fn store_attestations(&self, version: TemplateVersion, attestations: &[Attestation]) {
        if let Some(mut certificate) = self.library.get_certificate(version)
            && (attestations.iter())
                .any(|entry| certificate.get_attestation(&entry.signer).is_none())
        {
            let signers = self.rank_signers(version, attestations);
            certificate.add_attestations(attestations, &signers);
            self.library
                .insert_certificate(version, certificate, &signers);
        }
    }

    /// The boxes whose attestations can count for the template, the most important first.
    fn rank_signers(&self, version: TemplateVersion, added: &[Attestation]) -> Vec<NodeId> {
        let mut signers = vec![self.local_id()];
        for text in self.published.lock().find_by_anchor(version.anchor) {
            signers.extend(&text.trusted_boxes);
        }
        signers.extend(self.select_verifiers(version.anchor));
        let stored = self.library.get_certificate(version);
        let attestations = stored.iter().flat_map(Certificate::attestations);
        signers.extend(attestations.chain(added).map(|entry| entry.signer));
        signers.retain(|id| self.is_valid_signer(id));
        signers
    }

    pub fn is_origin(&self, template: &Template) -> bool {
        let published = self.published.lock();
        let mut texts = published.find_by_anchor(template.version.anchor).iter();
        !template.is_published() || texts.any(|text| text.trusted_boxes.contains(&self.local_id()))
    }

    /// Makes this box's state of `template` servable, in the background.
    pub fn start_certification(self: &Arc<Self>, template: Arc<Template>) {
        let version = template.version;
        if !self.policy.attests || self.peers.is_none() || self.is_attested(version) {
            return;
        }
        let shared = self.clone();
        self.certifications
            .spawn(&self.platform, version, async move {
                if shared.get_signed_certificate(version).is_none() {
                    shared.run_job(Purpose::Attestation, template.clone()).await;
                }
                shared.collect_attestations(&template).await;
                shared.update_advertisement(version);
                if !shared.is_attested(version) {
                    sleep(RETRY_DELAY).await;
                }
            });
    }

    async fn collect_attestations(self: &Arc<Self>, template: &Template) -> Option<()> {
        let version = template.version;
        let own = self
            .get_signed_certificate(version)?
            .get_attestation(&self.local_id())?;
        let compute_s = template.layout.tokens().len() as f64 / self.get_prefill_tokens_per_s();
        let timeout = Duration::from_secs_f64(compute_s) + VERIFICATION_MARGIN;
        // Hundreds of boxes may be here at once, and an advertisement will bring the signatures.
        let is_advertised = self.demand.advertisements.lock().get(&version).is_some();
        if (is_advertised || !self.is_origin(template)) && !self.is_attested(version) {
            sleep(timeout).await;
        }
        let mut verifiers = self.select_verifiers(version.anchor);
        verifiers.retain(|id| *id != self.local_id() && !self.blocklist.contains_box(id));
        for verifier in verifiers.into_iter().take(ASKED_VERIFIER_COUNT) {
            let (deadline, mut interval) = (Instant::now() + 2 * timeout, INITIAL_POLL_INTERVAL);
            while !self.is_attested(version) && Instant::now() < deadline {
                let Some(reply) = self.request_attestations(verifier, version, own).await else {
                    break;
                };
                self.receive_attestations(version, verifier, &reply.attestations);
                if !reply.is_pending {
                    break;
                }
                sleep(interval).await;
                interval = (2 * interval).min(timeout / 4);
            }
        }
        Some(())
    }

    /// Adds the matching `attestations`. If that of `peer` itself differs, one of the two boxes is wrong.
    pub fn receive_attestations(
        self: &Arc<Self>,
        version: TemplateVersion,
        peer: NodeId,
        attestations: &[Attestation],
    ) -> Option<()> {
        // More signatures would only cost flash writes.
        if !self.is_attested(version) {
            self.store_attestations(version, attestations);
        }
        let certificate = self.get_signed_certificate(version)?;
        (attestations.iter())
            .find(|entry| entry.signer == peer && !certificate.is_confirmed_by(entry))?;
        let shared = self.clone();
        self.evidence_collections
            .spawn(&self.platform, peer, async move {
                shared.collect_evidence(peer, version, &certificate).await;
                sleep(EVIDENCE_INTERVAL).await;
            });
        Some(())
    }

    /// Starts to compute a template as its verifier, at the expense of `requester`, which has its
    /// text. Returns whether an attestation is still to come.
    pub fn start_verification(
        self: &Arc<Self>,
        version: TemplateVersion,
        requester: NodeId,
    ) -> bool {
        let running = self.verifications.list_keys();
        if running.iter().any(|(other, _)| *other == version) {
            return true;
        }
        let requested_count = running.iter().filter(|(_, id)| *id == requester).count();
        let is_refused = !self.policy.attests
            || requested_count >= MAX_REQUESTER_VERIFICATION_COUNT
            || self.get_signed_certificate(version).is_some()
            || self.library.is_withdrawn(&version.id)
            || !self.has_attestation_budget()
            || self.is_member_share_spent(requester)
            || !self
                .select_verifiers(version.anchor)
                .contains(&self.local_id());
        if is_refused {
            return false;
        }
        let shared = self.clone();
        self.verifications
            .spawn(&self.platform, (version, requester), async move {
                let template = shared.obtain_template(requester, version).await;
                // The operator vouches for the cost of a published template. A marked one costs its
                // base too, which this box may have to compute for each suffix.
                let token_count = template.as_ref().map_or(Some(0), |template| {
                    (!template.is_published()).then(|| template.layout.tokens().len())
                });
                let is_admitted = requester == shared.local_id()
                    || token_count.is_none_or(|count| shared.admit_member_job(requester, count));
                if let Some(template) = template.filter(|_| is_admitted) {
                    shared.run_job(Purpose::Verification, template).await;
                    shared.update_advertisement(version);
                }
            })
    }

    /// Certifies the templates whose origin this box is: after a start, a publication or a failure,
    /// and after new members displaced a verifier.
    pub fn certify_own_templates(self: &Arc<Self>) {
        for text in self.get_published_texts() {
            if text.trusted_boxes.contains(&self.local_id()) {
                self.certify_published_text(&text);
            }
        }
        let mut texts = self.list_own_texts();
        texts.shuffle(&mut *self.rng.lock());
        (texts.into_iter())
            .filter_map(|text| self.resolve_template(text))
            .filter(|template| self.has_last_block(template) && !self.is_attested(template.version))
            .take(MAX_RETRIED_TEMPLATE_COUNT)
            .for_each(|template| self.start_certification(template));
    }

    /// The texts that this box's prompts marked, and those that its resident registered.
    pub(super) fn list_own_texts(&self) -> Vec<Arc<TemplateText>> {
        let resident_texts = self.resident_texts.lock().clone();
        (self.library.list_marked_texts().into_iter())
            .map(|(_, text)| text)
            .chain(
                resident_texts
                    .iter()
                    .map(|text| self.split_marked_text(text)),
            )
            .collect()
    }

    pub fn certify_published_text(self: &Arc<Self>, text: &PublishedText) {
        if let Some(template) = self.resolve_published(text.get_anchor()) {
            self.start_certification(template);
        }
    }

    fn has_last_block(&self, template: &Template) -> bool {
        (template.chain.last()).is_some_and(|id| self.store.get(&id.key).is_some())
    }
}
