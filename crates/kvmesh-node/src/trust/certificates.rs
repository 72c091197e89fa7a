//! The certificates of this box's templates.

use std::sync::Arc;

use kvmesh_core::attestation::{Attestation, Certificate, DigestList, is_qualified_verifier};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::KeyHash;
use kvmesh_core::template::TemplateVersion;

use super::Trust;
use crate::templates::{Template, create_reference};

impl Trust {
    /// Whether other boxes would accept this box's state of the template, or will once the operator
    /// has closed the invitations of all its verifiers.
    pub fn is_attested(&self, version: TemplateVersion) -> bool {
        let Some(certificate) = self.templates.library().get_certificate(version) else {
            return false;
        };
        let awaits_closure = || {
            let verifiers = self.select_confirmed_verifiers(version.anchor);
            let marked_anchor =
                (self.find_trusted_origins(&certificate).is_none()).then_some(version.anchor);
            !verifiers.iter().any(|id| self.is_valid_signer(id))
                && self
                    .select_signers(&certificate, marked_anchor, |id| {
                        self.is_unblocked_member(id)
                    })
                    .is_some()
        };
        self.select_own_signers(version.anchor, &certificate)
            .is_some()
            || awaits_closure()
    }

    /// Whether `attestations` complete the certificate of any holder that has computed the template.
    pub fn is_completed_by(&self, version: TemplateVersion, attestations: &[Attestation]) -> bool {
        let Some(own) = self.templates.library().get_certificate(version) else {
            return false;
        };
        let certificate = Certificate::from((own.digests().to_vec(), attestations.to_vec()));
        if self.find_trusted_origins(&certificate).is_some() {
            return self
                .select_own_signers(version.anchor, &certificate)
                .is_some();
        }
        let verifiers = self.select_confirmed_verifiers(version.anchor);
        certificate.attestations().iter().any(|entry| {
            self.is_valid_signer(&entry.signer)
                && is_qualified_verifier(version.anchor, &entry.signer, &verifiers)
        })
    }

    /// The certificate of the template, if this box computed and signed it.
    pub fn get_signed_certificate(&self, version: TemplateVersion) -> Option<Certificate> {
        (self.templates.library().get_certificate(version))
            .filter(|certificate| certificate.get_attestation(&self.env.local_id()).is_some())
    }

    /// `digests` must be those of state that this box computed without fetched state.
    pub fn sign_template(self: &Arc<Self>, template: &Template, mut digests: DigestList) {
        self.audit_certificates(template, &digests);
        digests.retain(|(key, _)| template.chain.iter().any(|id| id.key == *key));
        let mut certificate = Certificate::new(digests);
        // The library keeps one certificate per text, and a job can outlast an edit of its base.
        let stored = (self.templates.library()).get_latest_certificate(template.version.id);
        if stored.is_some_and(|(version, _)| version != template.version)
            && !self.templates.is_current(template)
        {
            return;
        }
        certificate.sign(&self.env.key_pair);
        let (version, now_s) = (template.version, self.env.get_uptime_s());
        (self.templates.library()).insert_text(version.id, &template.text, now_s);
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
        signers.extend(self.select_confirmed_verifiers(version.anchor));
        let stored = self.templates.library().get_certificate(version);
        let attestations = stored.iter().flat_map(Certificate::attestations);
        signers.extend(attestations.chain(added).map(|entry| entry.signer));
        signers.retain(|id| self.is_valid_signer(id));
        signers
    }

    /// Whether the template is published, and all its trusted boxes are revoked or blocked.
    pub fn has_lost_all_origins(&self, version: TemplateVersion) -> bool {
        let certificate = self.templates.library().get_certificate(version);
        (certificate.and_then(|certificate| self.find_trusted_origins(&certificate)))
            .is_some_and(|(_, origins)| !origins.iter().any(|id| self.is_unblocked_member(id)))
    }

    fn is_unblocked_member(&self, id: &NodeId) -> bool {
        (self.env.mesh.iter()).any(|mesh| mesh.get_member(id).is_some()) && !self.is_blocked(id)
    }

    /// The trusted box at `index` of those that can compute the template, if none has signed this
    /// box's certificate. The last publisher is first. Revoked and blocked boxes do not count.
    pub fn find_missing_origin(&self, version: TemplateVersion, index: usize) -> Option<NodeId> {
        let certificate = self.templates.library().get_certificate(version)?;
        let (_, mut origins) = self.find_trusted_origins(&certificate)?;
        let mesh = self.env.mesh.as_ref()?;
        origins.retain(|id| self.is_unblocked_member(id));
        let is_missing = origins
            .iter()
            .all(|id| certificate.get_attestation(id).is_none());
        let fingerprint = self.env.key_space.fingerprint;
        origins.retain(|id| {
            (mesh.get_member(id)).is_some_and(|member| member.fingerprint == fingerprint)
        });
        origins.get(index).copied().filter(|_| is_missing)
    }

    /// Gives the published `version` the certificate that its text had as a marked template, so that
    /// only the new signatures are missing. Returns `None` if nothing changed.
    pub fn inherit_certificate(&self, version: TemplateVersion) -> Option<()> {
        let library = self.templates.library();
        (!library.has_certificate(version)).then_some(())?;
        let text = (self
            .templates
            .get_published_index()
            .find_by_anchor(version.anchor)
            .iter())
        .find(|text| text.get_version() == version)
        .cloned()?;
        let (_, certificate) = (library.list_certificates(text.get_last_block()).into_iter())
            .find(|(_, certificate)| certificate.digests().len() == text.blocks.len())?;
        let text = Arc::new(create_reference(&text.name, text.is_staged));
        library.insert_text(version.id, &text, self.env.get_uptime_s());
        self.store_certificate(version, certificate);
        Some(())
    }

    pub fn is_origin(&self, template: &Template) -> bool {
        !template.is_published() || self.is_trusted_for(template.version.anchor)
    }

    /// Whether the operator published the text with `anchor` through this box.
    pub fn is_trusted_for(&self, anchor: KeyHash) -> bool {
        (self
            .templates
            .get_published_index()
            .find_by_anchor(anchor)
            .iter())
        .any(|text| text.trusted_boxes.contains(&self.env.local_id()))
    }
}
