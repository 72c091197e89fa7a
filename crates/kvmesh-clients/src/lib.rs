//! A client profile lists the parts of a client's requests that are equal in every home. A request
//! that has such parts is rendered with them first, so that a box can compute them in advance.
//! Nothing here performs I/O. See journal/client-profiles.md.

mod arrangement;
mod derivation;
mod open_enums;
mod prefix_plan;
mod profile;
mod recording;
#[cfg(test)]
mod tests;

pub use arrangement::ProfileMatch;
pub use derivation::{Derivation, DerivationError, DerivationOptions, derive_profile};
pub use profile::{
    ClientProfile, PreparedPrefix, ProfileError, format_canonical_tool, get_tool_name,
};
pub use recording::Recording;
