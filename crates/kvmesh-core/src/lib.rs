//! The data types and decisions of kvmesh. Nothing here performs I/O or reads a clock.

pub mod attestation;
pub mod block;
pub mod budget;
pub mod catalog;
pub mod codec;
pub mod compression;
pub mod decay;
pub mod digest;
pub mod eviction;
pub mod fetch;
pub mod file;
pub mod filter;
pub mod identity;
#[cfg(feature = "decode-interceptor")]
pub mod interceptor;
pub mod key;
pub mod layout;
pub mod memo;
pub mod path;
pub mod placement;
pub mod rank;
pub mod template;
pub mod trace;

/// An index into a model's vocabulary.
pub type Token = u32;
