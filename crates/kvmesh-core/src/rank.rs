//! Rendezvous hashing.

use crate::digest::Digest;
use crate::identity::NodeId;

/// Orders boxes differently for each `seed`, such as a template's ID. The lowest comes first.
pub fn compute_rank(seed: &Digest, node: &NodeId) -> [u8; 32] {
    blake3::keyed_hash(&seed.0, &node.0).into()
}
