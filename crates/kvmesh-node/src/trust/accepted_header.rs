//! The result of checking the signatures of a fetched block.

use std::sync::Arc;

use kvmesh_core::attestation::{Certificate, Provenance};
use kvmesh_core::block::VerifiedHeader;

/// A fetched header whose signatures were accepted.
pub struct AcceptedHeader {
    pub header: VerifiedHeader,
    pub provenance: Provenance,
    pub certificate: Option<Arc<Certificate>>,
}
