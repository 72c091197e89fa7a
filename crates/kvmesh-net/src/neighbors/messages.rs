//! The messages of [`Service::Neighbors`](crate::transport::Service::Neighbors).

use std::collections::BTreeMap;

use kvmesh_core::codec;
use kvmesh_core::identity::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::table::Measurement;

const FORMAT_VERSION: u8 = 1;
/// Entries in a [`PeerList`]. Further ones are ignored.
pub const MAX_LISTED_PEERS: usize = 24;
pub const RELATION_QUERY: u8 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// Answered with an empty payload, if it is a request. If `padding` begins with
    /// [`RELATION_QUERY`], the response is a [`ProbeResponse`], except from 0.8.0.
    Probe {
        padding: Vec<u8>,
    },
    /// Answered with a [`PeerList`]. The measurement saves the peer from repeating it.
    ListPeers {
        measurement: Measurement,
    },
    /// Proposes or confirms the neighbor relation. Answered with whether it now holds.
    Link {
        measurement: Measurement,
        /// The sender has too few neighbors, and asks for a reserve slot.
        is_isolated: bool,
    },
    /// The sender does not list the receiver as a neighbor.
    Unlink,
    /// Sent to an unreachable neighbor. Not a request, so that a late `Pong` still counts.
    Ping,
    Pong,
    /// The sender's distances to the landmarks.
    Distances(Distances),
    /// Replaces `Unlink` from a box that may have lost its state, or has a slot for every member.
    /// A neighbor repeats its `Link`.
    RepeatLink,
}

impl Message {
    /// A probe whose encoding takes `size_bytes`, or the 3 bytes of an empty one.
    pub fn create_probe(size_bytes: usize) -> Self {
        // The version, the variant and the length take up to 4 bytes.
        let padding = vec![0; size_bytes.saturating_sub(4)];
        Self::Probe { padding }
    }

    /// The same for a probe that asks for a [`ProbeResponse`].
    pub fn create_relation_probe(size_bytes: usize) -> Self {
        let padding = vec![RELATION_QUERY; size_bytes.saturating_sub(4).max(1)];
        Self::Probe { padding }
    }
}

/// The first bytes of a member's ID. A collision only wastes a probe.
pub type IdPrefix = [u8; 4];

/// The time that a full-size datagram takes to each landmark, in microseconds.
pub type Distances = BTreeMap<IdPrefix, u32>;

pub fn get_id_prefix(id: &NodeId) -> IdPrefix {
    *id.0.first_chunk().expect("an ID has 32 bytes")
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PeerList {
    /// The nearest peers that the sender has measured, with their probe times in microseconds.
    pub peers: Vec<(IdPrefix, u32)>,
    /// Whether the sender lists the requester as a neighbor.
    pub is_neighbor: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeResponse {
    /// Whether the sender lists the requester as a neighbor.
    pub is_neighbor: bool,
    pub has_free_slot: bool,
}

/// A replay of the others would restore an earlier relation or position.
pub fn is_idempotent(payload: &[u8]) -> bool {
    use Message::{ListPeers, Ping, Pong, Probe, RepeatLink};
    matches!(
        decode(payload),
        Some(Probe { .. } | ListPeers { .. } | Ping | Pong | RepeatLink)
    )
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    codec::decode_versioned(FORMAT_VERSION, bytes).ok()
}
