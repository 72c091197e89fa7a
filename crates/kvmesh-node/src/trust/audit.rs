//! Compares other boxes' state with this box's own computation, and records who was wrong.

use std::sync::Arc;

use kvmesh_core::attestation::{Certificate, DigestList, Provenance};
use kvmesh_core::block::{BlockHeader, VerifiedHeader};
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateVersion;
use kvmesh_engine::EngineError;
use kvmesh_net::mesh::{MemberTopic, Urgency};
use kvmesh_platform::{Disk, HeaderOrder, ReadPriority, StateFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::context::Context;
use crate::shared::Shared;
use crate::transfer::{AcceptedHeader, download_headers};

const BLOCKLIST_FILE: StateFile = StateFile {
    path: "state/blocklist",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};

/// A producer's signed header whose digests differ from those that the reporting box computed.
/// Any box that has the template can check it by computing the block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    pub header: BlockHeader,
    pub expected_digest: Digest,
}

/// The sources of state that this box found wrong. Another box's report is for the operator to
/// judge, because it could be a false accusation.
pub struct Blocklist(Mutex<Provenance>);

impl Blocklist {
    pub async fn load(disk: &dyn Disk) -> Self {
        Self(Mutex::new(
            BLOCKLIST_FILE.load(disk).await.unwrap_or_default(),
        ))
    }

    pub fn contains_box(&self, id: &NodeId) -> bool {
        self.0.lock().signers.contains(id)
    }

    pub fn intersects(&self, provenance: &Provenance) -> bool {
        self.0.lock().intersects(provenance)
    }

    pub async fn save(&self, disk: &dyn Disk) {
        let sources = self.0.lock().clone();
        if !sources.is_local()
            && let Err(error) = BLOCKLIST_FILE.save(disk, &sources).await
        {
            tracing::warn!("cannot save {}: {error}", BLOCKLIST_FILE.path);
        }
    }
}

/// Call this when `context` holds `layout`, computed without fetched state. Removes the cached blocks
/// that rest on other boxes, so that the engine's replace them, and reports those that differ.
/// Returns the digests of all blocks, or `None` if `interrupt` was cancelled.
pub async fn audit_cached_blocks(
    shared: &Arc<Shared>,
    context: &mut Context,
    layout: &Layout,
    interrupt: &CancellationToken,
) -> Result<Option<DigestList>, EngineError> {
    assert!(context.get_provenance(usize::MAX).is_local());
    let mut digests = Vec::new();
    for id in layout.list_blocks() {
        let read = shared.read_cached_block(&id, ReadPriority::Background);
        let Some(cached) = interrupt.run_until_cancelled(read).await else {
            return Ok(None);
        };
        let block = match &cached {
            Some(cached) if cached.provenance().is_local() => cached.clone(),
            _ => context.export_block(shared, id).await?,
        };
        let digest = block.header().compute_payload_digest();
        digests.push((id.key, digest));
        if let Some(cached) = cached.filter(|cached| !cached.provenance().is_local()) {
            shared.status.lock().audited_block_count += 1;
            if cached.header().compute_payload_digest() != digest {
                shared.report_wrong_state(cached.header(), digest, cached.provenance());
            }
            let removal = shared.remove_cached_block(&id);
            if interrupt.run_until_cancelled(removal).await.is_none() {
                return Ok(None);
            }
        }
        if !shared.is_cached(&id) {
            shared.cache.memory.lock().insert(block);
        }
    }
    Ok(Some(digests))
}

impl Shared {
    /// Compares `fetched_headers` with the `digests` that this box computed.
    pub fn audit_headers(
        self: &Arc<Self>,
        fetched_headers: &[Arc<AcceptedHeader>],
        digests: &DigestList,
    ) {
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

    pub(super) fn block_sources(self: &Arc<Self>, sources: &Provenance) {
        let mut blocked = self.blocklist.0.lock();
        let previous = blocked.clone();
        blocked.merge(sources);
        // This box may have signed an earlier, correct block that the wrong one rests on.
        blocked.signers.remove(&self.local_id());
        if *blocked != previous {
            let shared = self.clone();
            (self.platform).spawn(async move { shared.save_node_state().await });
        }
    }

    /// Blocks `sources`, and gives the operator the evidence against the producer of `header`.
    pub(super) fn report_wrong_state(
        self: &Arc<Self>,
        header: &VerifiedHeader,
        expected_digest: Digest,
        sources: &Provenance,
    ) {
        let BlockHeader { producer, id, .. } = **header;
        tracing::error!(
            "block {} of box {producer} is wrong; blocking {sources:?}",
            id.key
        );
        self.status.lock().failed_audit_count += 1;
        self.block_sources(sources);

        let accused_ids: Vec<_> = (self.mesh.iter())
            .flat_map(|mesh| mesh.get_records(MemberTopic::Evidence))
            .filter(|record| record.signer == self.local_id())
            .filter_map(|record| Some(decode::<Evidence>(&record.body).ok()?.header.producer))
            .collect();
        if producer != self.local_id() && !accused_ids.contains(&producer) {
            let evidence = Evidence {
                header: (**header).clone(),
                expected_digest,
            };
            let slot = (accused_ids.len() as u16).min(MemberTopic::Evidence.get_slot_count() - 1);
            self.publish_record(
                MemberTopic::Evidence,
                slot,
                encode(&evidence),
                Urgency::Normal,
            );
        }
    }

    /// `peer` attested other state than this box computed for `certificate`. An attestation does not
    /// show its digests, so this gets the signed headers of `peer` as evidence.
    pub async fn collect_evidence(
        self: &Arc<Self>,
        peer: NodeId,
        version: TemplateVersion,
        certificate: &Certificate,
    ) {
        let text =
            (self.library.get_text(&version.id)).filter(|_| !self.blocklist.contains_box(&peer));
        let Some(template) = text.and_then(|text| self.resolve_template(text)) else {
            return;
        };
        // An error spreads to all later blocks, and the front is evicted first.
        let ids: Vec<_> = template.chain.iter().rev().copied().collect();
        for header in download_headers(self, peer, &ids).await {
            let expected_digest = (certificate.get_digest(&header.id))
                .filter(|digest| *digest != header.compute_payload_digest());
            if let Some(expected_digest) = expected_digest.filter(|_| header.producer == peer) {
                let sources = Provenance {
                    signers: [peer].into(),
                    has_unrecorded_source: false,
                };
                return self.report_wrong_state(&header, expected_digest, &sources);
            }
        }
    }
}
