//! The certificates of this box's templates.

use kvmesh_core::attestation::{Attestation, Certificate};
use kvmesh_core::identity::NodeId;
use kvmesh_core::template::TemplateVersion;

use super::Trust;
use crate::templates::Template;

impl Trust {
    /// Whether other boxes would accept this box's state of the template.
    pub fn is_attested(&self, version: TemplateVersion) -> bool {
        (self.templates.library().get_certificate(version)).is_some_and(|certificate| {
            self.select_own_signers(version.anchor, &certificate)
                .is_some()
        })
    }

    /// The certificate of the template, if this box computed and signed it.
    pub fn get_signed_certificate(&self, version: TemplateVersion) -> Option<Certificate> {
        (self.templates.library().get_certificate(version))
            .filter(|certificate| certificate.get_attestation(&self.env.local_id()).is_some())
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
