//! Copies the stale summary of a restarted neighbor from a third box, if this box has lost its own
//! or restarted too. See journal/bugs/P6-late-catalogs.md.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::catalog::SummaryVersion;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_net::transport::{Priority, Service, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::messages::{MAX_PART_BYTES, MAX_UPDATE_BYTES, decode, encode};
use super::state::SyncState;

/// Differs from the first byte of an exchange.
const FORMAT_VERSION: u8 = 0x80;
/// A small cache is verified by then, and the neighbor has sent the third boxes a partial summary.
const REQUEST_DELAY: Duration = Duration::from_secs(8);
/// The neighbor may have yet to reach a third box. A later round would miss the catalogs' deadline.
const ROUND_COUNT: usize = 2;
const MAX_SOURCE_COUNT: usize = 3;
const ATTEMPT_COUNT: u32 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub enum StaleRequest {
    /// The response lists boxes that hold the receiver's stale summary.
    ListHolders,
    /// The response is one part of the encoded version and filter. The last is short, and the first
    /// is empty if the receiver has none.
    GetPart { neighbor: NodeId, offset: u32 },
}

impl StaleRequest {
    pub fn decode(payload: &[u8]) -> Option<Self> {
        decode_versioned(FORMAT_VERSION, payload).ok()
    }

    pub fn create_response(&self, state: &SyncState) -> Vec<u8> {
        match self {
            Self::ListHolders => {
                let holders = state.iter_stale_holders().take(MAX_SOURCE_COUNT);
                encode(&Vec::from_iter(holders))
            }
            Self::GetPart { neighbor, offset } => {
                let summary = state.get_recent_stale_summary(neighbor);
                let bytes = summary.map(|summary| encode(&summary)).unwrap_or_default();
                let part = bytes.into_iter().skip(*offset as usize);
                part.take(MAX_PART_BYTES).collect()
            }
        }
    }

    async fn send_to(&self, transport: &Transport, peer: NodeId) -> Option<Bytes> {
        let payload = encode_versioned(FORMAT_VERSION, self);
        let call = transport.call_with_priority(
            peer,
            Service::Summaries,
            &payload,
            ATTEMPT_COUNT,
            REQUEST_TIMEOUT,
            Priority::Deadline,
        );
        call.await
    }
}

pub async fn copy_stale_summary(
    neighbor: NodeId,
    state: Arc<Mutex<SyncState>>,
    transport: Transport,
) {
    for _ in 0..ROUND_COUNT {
        sleep(REQUEST_DELAY).await;
        if !state.lock().needs_stale_summary(&neighbor) {
            continue;
        }
        let response = StaleRequest::ListHolders
            .send_to(&transport, neighbor)
            .await;
        let sources: Vec<NodeId> = response
            .and_then(|bytes| decode(&bytes))
            .unwrap_or_default();
        for source in sources.into_iter().take(MAX_SOURCE_COUNT) {
            if let Some((version, filter)) = download_summary(&transport, source, neighbor).await {
                return state.lock().insert_stale_summary(neighbor, version, filter);
            }
        }
    }
}

async fn download_summary(
    transport: &Transport,
    source: NodeId,
    neighbor: NodeId,
) -> Option<(SummaryVersion, BloomFilter)> {
    let mut bytes = Vec::new();
    while bytes.len() < MAX_UPDATE_BYTES {
        let offset = bytes.len() as u32;
        let request = StaleRequest::GetPart { neighbor, offset };
        let part = request.send_to(transport, source).await?;
        bytes.extend_from_slice(&part);
        if part.len() != MAX_PART_BYTES {
            break;
        }
    }
    decode(&bytes)
}
