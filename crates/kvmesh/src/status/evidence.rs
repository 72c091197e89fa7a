//! The members' evidence of wrong state.

use std::collections::BTreeMap;

use kvmesh_core::block::BlockHeader;
use kvmesh_core::codec::decode;
use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{MemberRecord, MemberTopic, Mesh};
use kvmesh_node::Evidence;
use serde::{Deserialize, Serialize};

/// A header with its producer's valid signature, and another member's different result.
#[derive(Serialize, Deserialize)]
pub struct VerifiedEvidence {
    pub accuser_label: String,
    pub header: BlockHeader,
    pub signed_digest: Digest,
    pub recomputed_digest: Digest,
}

/// Returns the evidence against each box.
pub fn collect_evidence(mesh: &Mesh) -> BTreeMap<NodeId, Vec<VerifiedEvidence>> {
    let mut by_producer = BTreeMap::<_, Vec<_>>::new();
    let records = mesh.get_records(MemberTopic::Evidence);
    for evidence in records
        .iter()
        .filter_map(|record| verify_evidence(mesh, record))
    {
        by_producer
            .entry(evidence.header.producer)
            .or_default()
            .push(evidence);
    }
    by_producer
}

fn verify_evidence(mesh: &Mesh, record: &MemberRecord) -> Option<VerifiedEvidence> {
    let Evidence {
        header,
        expected_digest,
    } = decode(&record.body).ok()?;
    header
        .clone()
        .verify(&header.fingerprint, &header.id)
        .ok()?;
    let signed_digest = header.compute_payload_digest();
    (signed_digest != expected_digest).then_some(VerifiedEvidence {
        accuser_label: mesh.get_member(&record.signer)?.label.clone(),
        header,
        signed_digest,
        recomputed_digest: expected_digest,
    })
}
