//! The record that shows the operator a wrong block.

use kvmesh_core::block::BlockHeader;
use kvmesh_core::digest::Digest;
use serde::{Deserialize, Serialize};

/// A producer's signed header whose digests differ from those that the reporting box computed.
/// Any box that has the template can check it by computing the block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    pub header: BlockHeader,
    pub expected_digest: Digest,
}
