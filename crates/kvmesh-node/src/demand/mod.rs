//! Templates across the mesh: who holds them, who signs them, and how popular they are.

pub mod advertisements;
pub mod advertiser;
pub mod certification;
pub mod member_share;
pub mod pacing;
pub mod rendezvous;
pub mod texts;
pub mod verifier;
