//! Resumes the work that a restart or an upgrade has left undone.

pub mod audits;
pub mod legacy_blocks;
