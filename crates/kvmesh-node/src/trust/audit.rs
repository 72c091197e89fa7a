//! Compares other boxes' state with this box's own computation, and records who was wrong.

use std::sync::Arc;

use kvmesh_core::attestation::{DigestList, Provenance};
use kvmesh_core::block::{BlockHeader, VerifiedHeader};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_net::mesh::{MemberTopic, Urgency};

use super::Trust;
use super::accepted_header::AcceptedHeader;
use super::evidence::Evidence;

impl Trust {
    /// Compares `fetched_headers` with the `digests` that this box computed.
    pub fn audit_headers(&self, fetched_headers: &[Arc<AcceptedHeader>], digests: &DigestList) {
        for fetched in fetched_headers
            .iter()
            .filter(|fetched| self.is_trusted(&fetched.provenance))
        {
            let header = &fetched.header;
            let mismatch = (digests.iter()).find(|(key, digest)| {
                *key == header.id.key && *digest != header.compute_payload_digest()
            });
            if let Some((_, digest)) = mismatch {
                self.report_wrong_state(header, *digest, &fetched.provenance);
            }
        }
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

    pub(super) fn block_sources(&self, sources: &Provenance) {
        if self.blocklist.insert_sources(sources, &self.env.local_id()) {
            self.blocklist_changed.notify_one();
        }
    }

    pub async fn wait_for_blocklist_change(&self) {
        self.blocklist_changed.notified().await;
    }

    pub async fn save_blocklist(&self) {
        self.blocklist.save(&*self.env.platform.disk).await;
    }
}
