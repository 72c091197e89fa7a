//! The certificates of this box's templates.

use kvmesh_core::attestation::{Attestation, Certificate, DigestList};
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::TemplateVersion;

use super::Trust;
use crate::templates::Template;

impl Trust {
    /// Whether other boxes would accept this box's state of the template, or will once the operator
    /// has closed the invitations of all its verifiers.
    pub fn is_attested(&self, version: TemplateVersion) -> bool {
        let Some(certificate) = self.templates.library().get_certificate(version) else {
            return false;
        };
        let awaits_closure = || {
            let verifiers = self.select_verifiers(version.anchor);
            let marked_anchor =
                (self.find_trusted_origins(&certificate).is_none()).then_some(version.anchor);
            let is_member = |id: &NodeId| {
                self.env
                    .mesh
                    .iter()
                    .any(|mesh| mesh.get_member(id).is_some())
                    && !self.is_blocked(id)
            };
            !verifiers.iter().any(|id| self.is_valid_signer(id))
                && self
                    .select_signers(&certificate, marked_anchor, is_member)
                    .is_some()
        };
        self.select_own_signers(version.anchor, &certificate)
            .is_some()
            || awaits_closure()
    }

    /// The certificate of the template, if this box computed and signed it.
    pub fn get_signed_certificate(&self, version: TemplateVersion) -> Option<Certificate> {
        (self.templates.library().get_certificate(version))
            .filter(|certificate| certificate.get_attestation(&self.env.local_id()).is_some())
    }

    /// `digests` must be those of state that this box computed without fetched state.
    pub fn sign_template(&self, template: &Template, mut digests: DigestList) {
        digests.retain(|(key, _)| template.chain.iter().any(|id| id.key == *key));
        let mut certificate = Certificate::new(digests);
        certificate.sign(&self.env.key_pair);
        let (version, now_s) = (template.version, self.env.get_uptime_s());
        (self.templates.library()).insert_text(version.id, &template.text, false, now_s);
        self.store_certificate(version, certificate);
    }

    /// Merges `certificate` into the library's certificate of the template.
    pub fn store_certificate(&self, version: TemplateVersion, certificate: Certificate) {
        let signers = self.rank_signers(version, certificate.attestations());
        self.templates
            .library()
            .insert_certificate(version, certificate, &signers);
    }

    /// Adds those of `attestations` that match the library's certificate of the template.
    pub fn store_attestations(&self, version: TemplateVersion, attestations: &[Attestation]) {
        if let Some(mut certificate) = self.templates.library().get_certificate(version)
            && (attestations.iter())
                .any(|entry| certificate.get_attestation(&entry.signer).is_none())
        {
            let signers = self.rank_signers(version, attestations);
            certificate.add_attestations(attestations, &signers);
            self.templates
                .library()
                .insert_certificate(version, certificate, &signers);
        }
    }

    /// The boxes whose attestations can count for the template, the most important first.
    fn rank_signers(&self, version: TemplateVersion, added: &[Attestation]) -> Vec<NodeId> {
        let mut signers = vec![self.env.local_id()];
        for text in self
            .templates
            .get_published_index()
            .find_by_anchor(version.anchor)
        {
            signers.extend(&text.trusted_boxes);
        }
        signers.extend(self.select_verifiers(version.anchor));
        let stored = self.templates.library().get_certificate(version);
        let attestations = stored.iter().flat_map(Certificate::attestations);
        signers.extend(attestations.chain(added).map(|entry| entry.signer));
        signers.retain(|id| self.is_valid_signer(id));
        signers
    }

    pub fn is_origin(&self, template: &Template) -> bool {
        let published = self.templates.get_published_index();
        let mut texts = published.find_by_anchor(template.version.anchor).iter();
        !template.is_published()
            || texts.any(|text| text.trusted_boxes.contains(&self.env.local_id()))
    }
}
