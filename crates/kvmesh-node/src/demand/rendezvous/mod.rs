//! The rendezvous protocol. A template's rendezvous box is its first verifier. It names distant
//! holders, counts demand, and advertises the template with its signatures.

pub mod client;
pub mod messages;
pub mod server;
