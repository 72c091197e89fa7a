//! Noise sessions: encrypts messages to members, with handshakes on demand.
//!
//! Nothing is retransmitted on a timer. A later message starts another handshake, so an
//! unreachable peer costs at most one packet per message.

mod handshake;
mod path_mtu;
mod state;
mod table;

pub(super) use handshake::compute_handshake_capacity;
pub use path_mtu::SAFE_DATAGRAM_BYTES;
pub(super) use state::SessionTable;
