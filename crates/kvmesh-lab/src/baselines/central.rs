//! `central`: one store with unlimited flash at the best-connected node, and a Bloom catalog of it
//! on every other node.
//!
//! The store is every node's only neighbor, so the ordinary summary exchange keeps the catalog
//! current. Nodes keep their local caches, and upload each shared block that the store lacks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::{BlockId, BlockKey, Scope};
use kvmesh_net::transport::{Datagram, Service, Transport};
use kvmesh_node::{Node, NodeConfig};
use kvmesh_platform::Platform;
use kvmesh_sim::LinkModel;
use kvmesh_store::StoreChange;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use crate::cluster::ClusterSettings;
use crate::links::create_link_config;
use crate::workload::Scenario;

const UNLIMITED_BUDGET_BYTES: u64 = 1 << 50;
/// Lets the blocks of one prompt share an offer.
const OFFER_DEBOUNCE: Duration = Duration::from_secs(1);
/// Fits one datagram.
const MAX_OFFER_BLOCKS: usize = 16;
const OFFER_ATTEMPT_COUNT: u32 = 5;
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);
/// More uploads would take the store's airtime from the fetches that prompts wait for.
const MAX_CONCURRENT_UPLOADS: usize = 2;
const UPLOAD_ATTEMPT_COUNT: usize = 3;
const UPLOAD_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Central {
    is_store: bool,
    /// All clients at the store, and the store at a client.
    neighbors: Vec<NodeId>,
}

impl Central {
    pub fn new(settings: &ClusterSettings, node: usize) -> Self {
        let store_node = find_store_node(&settings.scenario);
        let is_store = node == store_node;
        let neighbors = (0..settings.scenario.node_count)
            .filter(|&other| (other == store_node) != is_store)
            .map(|other| settings.derive_node_key(other).public_key())
            .collect();
        Self {
            is_store,
            neighbors,
        }
    }

    pub fn configure_node(&self, config: &mut NodeConfig) {
        config.neighbors.fixed_neighbors = Some(self.neighbors.clone());
        if self.is_store {
            config.cache_budget_bytes = UNLIMITED_BUDGET_BYTES;
        }
    }

    pub fn start(&self, node: &Node, transport: &Transport, platform: &Platform) {
        if self.is_store {
            let offers = transport.receive_datagrams(Service::Extension);
            platform.spawn(accept_offers(node.clone(), platform.clone(), offers));
        } else {
            let store_id = self.neighbors[0];
            platform.spawn(offer_blocks(node.clone(), transport.clone(), store_id));
        }
    }
}

/// Remembers the last result, because the simulator asks once per node and routing all pairs is slow.
fn find_store_node(scenario: &Scenario) -> usize {
    static LAST_RESULT: Mutex<Option<(Scenario, usize)>> = Mutex::new(None);
    let mut last_result = LAST_RESULT.lock();
    last_result.take_if(|(last_scenario, _)| last_scenario != scenario);
    let find_node = || LinkModel::new(&create_link_config(scenario)).find_best_connected_node();
    (last_result.get_or_insert_with(|| (scenario.clone(), find_node()))).1
}

/// Offers each saved shared block that is not in the catalog.
async fn offer_blocks(node: Node, transport: Transport, store_id: NodeId) {
    let mut changes = node.store().subscribe();
    let select_block = |change| {
        let StoreChange::Added(id) = change else {
            return None;
        };
        let holders = node.summaries()?.find_holders(id.key.to_key_hash());
        (id.scope == Scope::Shared && holders.is_empty()).then_some(id)
    };
    while let Some(first_change) = changes.recv().await {
        sleep(OFFER_DEBOUNCE).await;
        let later_changes = std::iter::from_fn(|| changes.try_recv().ok());
        let batch = std::iter::once(first_change).chain(later_changes);
        let mut ids: Vec<BlockId> = batch.filter_map(select_block).collect();
        ids.sort_by_key(|id| id.index);
        for offer in ids.chunks(MAX_OFFER_BLOCKS).map(encode) {
            let service = Service::Extension;
            let call = transport.call(
                store_id,
                service,
                &offer,
                OFFER_ATTEMPT_COUNT,
                OFFER_TIMEOUT,
            );
            // While the store is unreachable, it misses these blocks until another node offers them.
            let _ = call.await;
        }
    }
}

/// The store's side of the uploads. It pulls offered blocks through the ordinary fetch path.
struct Uploads {
    node: Node,
    slots: Semaphore,
    /// Blocks that are queued or in transfer, so that a second offer does not upload them again.
    pending_keys: Mutex<BTreeSet<BlockKey>>,
}

async fn accept_offers(node: Node, platform: Platform, mut offers: mpsc::Receiver<Datagram>) {
    let uploads = Arc::new(Uploads {
        node,
        slots: Semaphore::new(MAX_CONCURRENT_UPLOADS),
        pending_keys: Mutex::default(),
    });
    while let Some(offer) = offers.recv().await {
        let (Some(responder), Ok(mut ids)) =
            (offer.responder, decode::<Vec<BlockId>>(&offer.payload))
        else {
            continue;
        };
        responder.respond(&[]);
        let node = &uploads.node;
        let member = node.mesh().and_then(|mesh| mesh.get_member(&offer.peer));
        if member.is_some_and(|member| member.fingerprint == node.model_info().fingerprint) {
            ids.retain(|id| uploads.is_missing(id) && uploads.pending_keys.lock().insert(id.key));
            platform.spawn(uploads.clone().pull_blocks(offer.peer, ids));
        }
    }
}

impl Uploads {
    fn is_missing(&self, id: &BlockId) -> bool {
        self.node.store().get(&id.key).is_none()
    }

    async fn pull_blocks(self: Arc<Self>, holder: NodeId, ids: Vec<BlockId>) {
        let mut failure_count = 0;
        // One block per request, so that a failure loses little and the catalog grows early.
        for id in &ids {
            while self.is_missing(id) && failure_count < UPLOAD_ATTEMPT_COUNT {
                if !self.pull_block(holder, *id).await {
                    failure_count += 1;
                    sleep(UPLOAD_RETRY_DELAY).await;
                }
            }
            self.pending_keys.lock().remove(&id.key);
        }
    }

    /// Returns whether the block was saved.
    async fn pull_block(&self, holder: NodeId, id: BlockId) -> bool {
        let _slot = self.slots.acquire().await;
        match self.node.fetch_blocks(holder, &[id]).await.first() {
            Some(block) => self.node.store().save(block).await.is_ok(),
            None => false,
        }
    }
}
