//! The versions of the mesh protocol that a box speaks. Each handshake selects the highest that both
//! ends have. Releases up to 0.7.0 speak version 1, and no handshake with them succeeds.

use serde::{Deserialize, Serialize};

/// Version 3 adds requests to version 2, such as those for receipts.
pub const PROTOCOL_VERSION: u8 = 3;
/// That of 0.8.0.
pub const MIN_PROTOCOL_VERSION: u8 = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct VersionRange {
    pub min_version: u8,
    pub max_version: u8,
}

impl VersionRange {
    pub const SUPPORTED: Self = Self {
        min_version: MIN_PROTOCOL_VERSION,
        max_version: PROTOCOL_VERSION,
    };

    /// Returns the highest common version.
    pub fn negotiate(self, other: Self) -> Option<u8> {
        let version = self.max_version.min(other.max_version);
        (version >= self.min_version.max(other.min_version)).then_some(version)
    }

    /// The ALPN identifiers of the QUIC handshake, in order of preference.
    pub fn list_alpn_protocols(self) -> Vec<Vec<u8>> {
        let versions = (self.min_version..=self.max_version).rev();
        versions
            .map(|version| format!("kvmesh/{version}").into())
            .collect()
    }
}

/// The inverse of [`VersionRange::list_alpn_protocols`].
pub(super) fn parse_alpn_protocol(protocol: &[u8]) -> Option<u8> {
    let version = protocol.strip_prefix(b"kvmesh/")?;
    str::from_utf8(version).ok()?.parse().ok()
}
