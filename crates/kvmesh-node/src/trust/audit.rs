//! Compares other boxes' state with this box's own computation, and records who was wrong.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvmesh_core::attestation::{DigestList, Provenance};
use kvmesh_core::block::{BlockHeader, VerifiedBlock, VerifiedHeader};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey};
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateVersion;
use kvmesh_net::mesh::{MemberRecord, MemberTopic, Urgency};

use super::Trust;
use super::accepted_header::AcceptedHeader;
use super::evidence::Evidence;
use crate::templates::Template;
use crate::transfer::download::download_headers;

impl Trust {
    /// Compares those of `fetched_headers` that have `key` with the `expected_digest` that this box computed.
    pub fn audit_headers(
        &self,
        fetched_headers: &[Arc<AcceptedHeader>],
        key: BlockKey,
        expected_digest: Digest,
    ) {
        for fetched in fetched_headers {
            let header = &fetched.header;
            if header.id.key == key
                && header.compute_payload_digest() != expected_digest
                && self.is_trusted(&fetched.provenance)
            {
                self.report_wrong_state(header, expected_digest, &fetched.provenance);
            }
        }
    }

    /// Keeps what the audit of `version` needs of `fetched`, before the prompt with `layout` uses its state.
    pub fn record_fetched_header(
        &self,
        version: TemplateVersion,
        layout: &Layout,
        fetched: &AcceptedHeader,
    ) {
        if !self.env.policy.attests || self.get_signed_certificate(version).is_some() {
            return;
        }
        let (ids, header) = (layout.list_shared_blocks(), &fetched.header);
        (self.templates.library()).update_fetched_digests(version.id, |digests| {
            digests.retain(|(key, _), _| ids.iter().any(|id| id.key == *key));
            let signers = digests.entry((header.id.key, header.compute_payload_digest()));
            signers.or_default().extend(&fetched.provenance.signers);
        });
    }

    /// Blocks the signers of each stored certificate or fetch that contradicts `own_digests`, which this
    /// box computed. Their blocks may be unreadable or evicted, while private ones still rest on them.
    pub(super) fn audit_certificates(
        self: &Arc<Self>,
        template: &Template,
        own_digests: &DigestList,
    ) {
        let (library, mut unaudited_keys) = (self.templates.library(), BTreeSet::new());
        let (mut signers, mut expected_digests) = (BTreeSet::new(), Vec::new());
        for id in template.layout.list_blocks() {
            let Some(&(_, digest)) = own_digests.iter().find(|(key, _)| *key == id.key) else {
                unaudited_keys.insert(id.key);
                continue;
            };
            let mut certificates = library.list_certificates(&id);
            certificates.retain(|(_, other)| other.get_digest(&id) != Some(digest));
            let attestations = certificates
                .iter()
                .flat_map(|(_, other)| other.attestations());
            let mut wrong_signers = library.list_contradicting_signers(&id.key, digest);
            wrong_signers.extend(attestations.map(|attestation| attestation.signer));
            expected_digests.extend(wrong_signers.first().map(|_| (id, digest)));
            signers.append(&mut wrong_signers);
        }
        library.update_fetched_digests(template.version.id, |digests| {
            digests.retain(|(key, _), _| unaudited_keys.contains(key));
        });
        signers.retain(|signer| *signer != self.env.local_id() && !self.is_blocked(signer));
        if !signers.is_empty() {
            tracing::error!("the certificate of {signers:?} is wrong; blocking them");
            self.env.lock_status().failed_audit_count += 1;
            self.block_sources(&Provenance {
                signers: signers.clone(),
                has_unrecorded_source: false,
            });
            self.request_evidence(signers, expected_digests);
        }
    }

    /// Blocks the signers that made the cached `block` wrong. It also rests on the signers of its
    /// ancestors, of which `correct_sources` were found right.
    pub fn report_wrong_block(
        self: &Arc<Self>,
        block: &VerifiedBlock,
        expected_digest: Digest,
        correct_sources: &Provenance,
    ) {
        let (id, mut sources) = (*block.id(), block.provenance().clone());
        if !self.is_trusted(&sources) {
            return;
        }
        // This box may have signed an earlier, correct block.
        sources.signers.remove(&self.env.local_id());
        let certificates = self.templates.library().list_certificates(&id);
        let proven_signers: BTreeSet<_> = (certificates.iter())
            .filter(|(_, certificate)| certificate.get_digest(&id) != Some(expected_digest))
            .flat_map(|(_, certificate)| certificate.attestations())
            .map(|attestation| attestation.signer)
            .collect();
        let candidates = [
            &sources.signers & &proven_signers,
            &sources.signers - &correct_sources.signers,
        ];
        if let Some(signers) = candidates.into_iter().find(|signers| !signers.is_empty()) {
            sources.signers = signers;
        }
        self.report_wrong_state(block.header(), expected_digest, &sources);
        if block.header().producer != self.env.local_id() {
            return;
        }
        // This box computed a part of the block, so only the signers' own headers are evidence.
        self.request_evidence(sources.signers, vec![(id, expected_digest)]);
    }

    /// Publishes each header of `signers` that contradicts `expected_digests`.
    fn request_evidence(
        self: &Arc<Self>,
        signers: BTreeSet<NodeId>,
        expected_digests: Vec<(BlockId, Digest)>,
    ) {
        let trust = self.clone();
        let (ids, digests): (Vec<_>, Vec<_>) = expected_digests.into_iter().unzip();
        self.env.platform.spawn(async move {
            for signer in signers {
                let headers = download_headers(&trust.env, signer, &ids).await;
                for (header, &expected_digest) in headers.iter().zip(&digests) {
                    if header.producer == signer
                        && header.compute_payload_digest() != expected_digest
                    {
                        trust.publish_evidence(header, expected_digest);
                    }
                }
            }
        });
    }

    /// Blocks `sources`, and gives the operator the evidence against the producer of `header`.
    pub fn report_wrong_state(
        &self,
        header: &VerifiedHeader,
        expected_digest: Digest,
        sources: &Provenance,
    ) {
        let BlockHeader { producer, id, .. } = **header;
        tracing::error!(
            "block {} of box {producer} is wrong; blocking {sources:?}",
            id.key
        );
        self.env.lock_status().failed_audit_count += 1;
        self.block_sources(sources);
        self.publish_evidence(header, expected_digest);
    }

    fn publish_evidence(&self, header: &VerifiedHeader, expected_digest: Digest) {
        let producer = header.producer;
        let accused_ids: Vec<_> = (self.env.mesh.iter())
            .flat_map(|mesh| mesh.get_records(MemberTopic::Evidence))
            .filter(|record| record.signer == self.env.local_id())
            .filter_map(|record| Some(decode::<Evidence>(&record.body).ok()?.header.producer))
            .collect();
        // On a box that does not share, the record would reveal the time of a prompt.
        if self.env.peers.is_some()
            && producer != self.env.local_id()
            && !accused_ids.contains(&producer)
        {
            self.accused_ids.lock().push(producer);
            let evidence = Evidence {
                header: (**header).clone(),
                expected_digest,
            };
            let slot = (accused_ids.len() as u16).min(MemberTopic::Evidence.get_slot_count() - 1);
            self.env.publish_record(
                MemberTopic::Evidence,
                slot,
                encode(&evidence),
                Urgency::Normal,
            );
        }
    }

    /// An old card lacks the blocklist's latest entries, but the mesh returns this box's evidence.
    pub fn restore_accusation(&self, record: &MemberRecord) {
        if record.signer == self.env.local_id()
            && let Ok(Evidence { header, .. }) = decode(&record.body)
            && !self.accused_ids.lock().contains(&header.producer)
        {
            self.block_sources(&Provenance {
                signers: [header.producer].into(),
                has_unrecorded_source: false,
            });
        }
    }

    pub(super) fn block_sources(&self, sources: &Provenance) {
        if self.blocklist.insert_sources(sources, &self.env.local_id()) {
            self.blocklist_changed.notify_one();
            self.notify_signer_change();
        }
    }

    pub async fn wait_for_blocklist_change(&self) {
        self.blocklist_changed.notified().await;
    }

    pub async fn save_blocklist(&self) {
        self.blocklist.save(&*self.env.platform.disk).await;
    }
}
