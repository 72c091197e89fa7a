//! Templates across the mesh: who holds them, and how popular they are.

pub mod advertisements;
pub mod advertiser;
pub mod member_share;
pub mod pacing;
pub mod rendezvous;
mod text_recipients;
mod text_sources;
pub mod texts;
