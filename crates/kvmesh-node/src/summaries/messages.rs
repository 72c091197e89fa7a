//! The one exchange of `Service::Summaries`: two packets bring both boxes up to date.

use kvmesh_core::catalog::{Incarnation, SummaryUpdate, SummaryVersion};
use kvmesh_core::codec;
use kvmesh_core::filter::MAX_FILTER_BYTES;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;
pub const MAX_REQUEST_BYTES: usize = MAX_FILTER_BYTES + 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub incarnation: Incarnation,
    /// Increases with each request of an incarnation, so that a retransmission is recognized.
    pub request_number: u64,
    pub report: Report,
}

/// What each side tells the other. It is also the whole response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The version that the sender holds of the receiver's summary.
    pub held_version: Option<SummaryVersion>,
    /// For the receiver's copy of the sender's summary.
    pub update: Option<SummaryUpdate>,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    codec::decode_versioned(FORMAT_VERSION, bytes).ok()
}
