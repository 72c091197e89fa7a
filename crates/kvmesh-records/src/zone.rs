//! Identifies one radio mesh of a site. See journal/zones.md.

use kvmesh_core::digest::Digest;
use serde::{Deserialize, Serialize};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ZoneId(pub u32);

impl ZoneId {
    /// Every site has it. Invitations of releases up to 0.7.0 belong to it.
    pub const FIRST: Self = Self(0);
    pub const FIRST_NAME: &str = "main";

    /// Ignores case. Two computers that create a zone of one name create the same zone.
    pub fn from_name(name: &str) -> Self {
        let name = name.to_lowercase();
        if name == Self::FIRST_NAME {
            return Self::FIRST;
        }
        let digest = Digest::compute(name.as_bytes());
        let bytes = *digest.0.first_chunk().expect("a digest has 32 bytes");
        Self(u32::from_le_bytes(bytes).max(1))
    }
}
