//! The messages of `Service::Files`.

use std::time::Duration;

use kvmesh_core::digest::Digest;
use serde::{Deserialize, Serialize};

pub const MAX_MESSAGE_BYTES: usize = 64;
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// For the bytes of one chunk: 18 kbit/s.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

/// The sender has the first `chunk_count` chunks of a file. The response is the receiver's count.
/// It is a datagram within a zone, and a [`Request`] between gateways.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    pub hash: Digest,
    pub chunk_count: u64,
}

/// The first frame of a stream.
#[derive(Serialize, Deserialize)]
pub enum Request {
    Progress(Progress),
    Chunk { hash: Digest, index: u64 },
}

/// Answers [`Request::Chunk`].
#[derive(Serialize, Deserialize)]
pub enum Response {
    /// The holder is busy, or this is the next chunk that it will obtain.
    Later,
    /// The next frame is the encoded chunk.
    Chunk,
}
