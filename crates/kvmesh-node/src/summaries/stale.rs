//! Copies the stale summary of a restarted neighbor from a third box, if this box has lost its own
//! or restarted too. See journal/bugs/P6-late-catalogs.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::catalog::SummaryVersion;
use kvmesh_core::codec::{decode_versioned, encode_versioned};
use kvmesh_core::filter::BloomFilter;
use kvmesh_core::identity::NodeId;
use kvmesh_net::neighbors::Neighbors;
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
/// While this box has no further neighbor to ask.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// About half of a box's neighbors are also those of a given neighbor.
const MAX_SOURCE_COUNT: usize = 12;
const ATTEMPT_COUNT: u32 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The response is one part of the encoded version and filter. The last is short, and the first is
/// empty if the receiver has none.
#[derive(Serialize, Deserialize)]
pub struct StaleRequest {
    neighbor: NodeId,
    offset: u32,
}

impl StaleRequest {
    pub fn decode(payload: &[u8]) -> Option<Self> {
        decode_versioned(FORMAT_VERSION, payload).ok()
    }

    pub fn create_response(&self, state: &SyncState) -> Bytes {
        let summary = state.get_recent_stale_summary(&self.neighbor);
        let bytes = Bytes::from(summary.map(|summary| encode(&summary)).unwrap_or_default());
        let start = bytes.len().min(self.offset as usize);
        bytes.slice(start..bytes.len().min(start + MAX_PART_BYTES))
    }
}

/// Ends once `neighbor` has sent a complete summary, or a third box its stale one.
pub async fn copy_stale_summary(
    neighbor: NodeId,
    state: Arc<Mutex<SyncState>>,
    neighbors: Neighbors,
    transport: Transport,
) {
    sleep(REQUEST_DELAY).await;
    let mut asked_ids = BTreeSet::new();
    while asked_ids.len() < MAX_SOURCE_COUNT && state.lock().lacks_complete_summary(&neighbor) {
        let mut ids = neighbors.get_neighbors().into_iter().map(|other| other.id);
        let source = ids.find(|id| !asked_ids.contains(id) && state.lock().has_kept_running(id));
        let Some(source) = source else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        asked_ids.insert(source);
        if let Some((version, filter)) = download_summary(&transport, source, neighbor).await {
            return state.lock().insert_stale_summary(neighbor, version, filter);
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
        let request = encode_versioned(FORMAT_VERSION, &StaleRequest { neighbor, offset });
        let call = transport.call_with_priority(
            source,
            Service::Summaries,
            &request,
            ATTEMPT_COUNT,
            REQUEST_TIMEOUT,
            Priority::Deadline,
        );
        let part = call.await?;
        bytes.extend_from_slice(&part);
        if part.len() != MAX_PART_BYTES {
            break;
        }
    }
    decode(&bytes)
}
