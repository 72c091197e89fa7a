//! The one exchange of `Service::Summaries`: two packets bring both boxes up to date.

use bytes::Bytes;
use kvmesh_core::catalog::{Incarnation, SummaryUpdate, SummaryVersion};
use kvmesh_core::codec;
use kvmesh_core::filter::MAX_FILTER_BYTES;
use kvmesh_net::transport::MAX_DATAGRAM_BYTES;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 3;
pub const MAX_UPDATE_BYTES: usize = MAX_FILTER_BYTES + 64;
/// Leaves room in a datagram for the other fields of a [`Request`] at their largest.
pub const MAX_PART_BYTES: usize = MAX_DATAGRAM_BYTES - 75;

/// Identifies a request, so that a retransmission is recognized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    pub incarnation: Incarnation,
    pub number: u64,
}

impl RequestId {
    /// Any request of another incarnation counts as later.
    pub fn is_later_than(self, other: Option<Self>) -> bool {
        other
            .is_none_or(|other| self.incarnation != other.incarnation || self.number > other.number)
    }
}

/// The versions that the sender holds of the receiver's summary. The usual cases take one tag byte.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HeldVersions {
    None,
    Current(SummaryVersion),
    WithStale {
        current: Option<SummaryVersion>,
        stale: SummaryVersion,
    },
}

impl HeldVersions {
    pub fn new(current: Option<SummaryVersion>, stale: Option<SummaryVersion>) -> Self {
        match stale {
            Some(stale) => Self::WithStale { current, stale },
            None => current.map_or(Self::None, Self::Current),
        }
    }

    pub fn current(self) -> Option<SummaryVersion> {
        match self {
            Self::None => None,
            Self::Current(current) => Some(current),
            Self::WithStale { current, .. } => current,
        }
    }

    pub fn stale(self) -> Option<SummaryVersion> {
        match self {
            Self::WithStale { stale, .. } => Some(stale),
            Self::None | Self::Current(_) => None,
        }
    }
}

/// One part of a request. Each part but the last is answered with an empty payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    pub held_versions: HeldVersions,
    /// The bytes from `offset` of the encoded `Option<SummaryUpdate>` for the sender's summary.
    pub update_part: Bytes,
    pub offset: u32,
    pub is_last: bool,
}

impl Request {
    pub fn has_update(&self) -> bool {
        self.offset > 0 || self.update_part != encode(&None::<SummaryUpdate>)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub held_versions: HeldVersions,
    /// Included only if it fits the datagram.
    pub update: Option<SummaryUpdate>,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    codec::decode_versioned(FORMAT_VERSION, bytes).ok()
}

#[test]
fn largest_request_fits_a_datagram() {
    let incarnation = [0; 8];
    let version = Some(SummaryVersion {
        incarnation,
        sequence: u64::MAX,
    });
    let request = Request {
        id: RequestId {
            incarnation,
            number: u64::MAX,
        },
        held_versions: HeldVersions::new(version, version),
        update_part: vec![0; MAX_PART_BYTES].into(),
        offset: u32::MAX,
        is_last: true,
    };
    assert!(encode(&request).len() <= MAX_DATAGRAM_BYTES);
}
