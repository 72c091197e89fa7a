//! The members' evidence of wrong state.

use std::collections::{BTreeMap, BTreeSet};

use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::{MemberTopic, Mesh};
use kvmesh_node::Evidence;

/// Returns, for each box that signed disputed state, the labels of the members that dispute it.
pub fn find_accusers(mesh: &Mesh) -> BTreeMap<NodeId, BTreeSet<String>> {
    let mut accusers = BTreeMap::<_, BTreeSet<_>>::new();
    for record in mesh.get_records(MemberTopic::Evidence) {
        if let Ok(Evidence {
            header,
            expected_digest,
        }) = decode(&record.body)
            && let Some(accuser) = mesh.get_member(&record.signer)
            && header.compute_payload_digest() != expected_digest
            && header
                .clone()
                .verify(&header.fingerprint, &header.id)
                .is_ok()
        {
            accusers
                .entry(header.producer)
                .or_default()
                .insert(accuser.label.clone());
        }
    }
    accusers
}
