//! A member that offers entries and blobs, and then does not deliver them.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_log::sync::{
    ChunkResponse, EncodedBlob, ListResponse, Listing, Offer, PeerState, Request, Summary,
};
use kvmesh_net::transport::{PeerDirectory, Service, Transport};
use kvmesh_sim::get_node_address;

use super::*;
use crate::cluster::create_key_pair;

const VICTIM: usize = 2;
const DISHONEST: usize = 3;

struct VictimDirectory;

impl PeerDirectory for VictimDirectory {
    fn get_credential(&self) -> Bytes {
        Bytes::new()
    }

    fn authorize_peer(&self, _: &NodeId, _: &[u8]) -> bool {
        true
    }

    fn get_address(&self, _: &NodeId) -> Option<SocketAddr> {
        Some(get_node_address(VICTIM))
    }
}

/// Replaces the dishonest box with one that sends the victim `offer`, and answers its requests
/// after `delay`. Returns the number of its responses.
async fn start_dishonest_peer(
    cluster: &Cluster,
    offer: Offer,
    delay: Duration,
    answer_request: impl Fn(Request) -> Option<Vec<u8>> + Send + 'static,
) -> Arc<AtomicUsize> {
    let platform = cluster.network.start_node(DISHONEST);
    let key_pair = create_key_pair(DISHONEST);
    let transport = Transport::start(&platform, &key_pair, Arc::new(VictimDirectory));
    let mut requests = transport.receive_datagrams(Service::Log);
    let response_count = Arc::new(AtomicUsize::new(0));
    let counter = response_count.clone();
    platform.spawn(async move {
        while let Some(request) = requests.recv().await {
            let response = answer_request(decode(&request.payload).unwrap());
            if let Some((response, responder)) = response.zip(request.responder) {
                tokio::time::sleep(delay).await;
                counter.fetch_add(1, Ordering::Relaxed);
                responder.respond(&response);
            }
        }
    });
    let summary = Summary::default();
    let push = encode(&Request::Push {
        is_selected: true,
        summary,
        offer,
    });
    let timeout = Duration::from_secs(3);
    let call = transport.call(cluster.get_id(VICTIM), Service::Log, &push, 3, timeout);
    call.await.unwrap();
    response_count
}

#[test]
fn holder_that_sends_wrong_or_slow_chunks_does_not_stall_a_download() {
    for (corrupted_index, delay_ms) in [(Some(0), 0), (Some(20), 300), (None, 800)] {
        run_with_seeds(async |seed| {
            let cluster = start_cluster(seed, 4).await;
            let (entry, blob) = sign_text(&cluster, 0, "house", &create_random_text(0, 60_000));
            let encoding = EncodedBlob::encode(&blob, &[]);
            let answer_request = move |request| {
                let Request::GetChunks(request) = request else {
                    return None;
                };
                let mut chunk = encoding.get_chunk(request.indices[0])?;
                if corrupted_index.is_some_and(|index| chunk.index >= index) {
                    chunk.data = vec![0; chunk.data.len()].into();
                }
                Some(encode(&ChunkResponse::Chunk(chunk)))
            };
            let offer = Offer::Entries(vec![entry.encoded().clone()]);
            let delay = Duration::from_millis(delay_ms);
            let response_count = start_dishonest_peer(&cluster, offer, delay, answer_request).await;
            sleep_seconds(8).await;
            assert!(response_count.load(Ordering::Relaxed) > 0);
            let log = cluster.meshes[0].log();
            log.append(std::slice::from_ref(&entry), &[blob])
                .await
                .unwrap();
            cluster
                .wait_until(0..3, 12, |mesh| has_text(mesh, &entry))
                .await;
        });
    }
}

#[test]
fn endless_listing_ends_and_does_not_delay_other_entries() {
    run_simulation(async {
        let cluster = start_cluster(1, 4).await;
        let answer_request = |request| {
            let listing = Listing::Digests(vec![kvmesh_log::EntryId([1; 16]); 32]);
            matches!(request, Request::List { .. }).then(|| {
                encode(&ListResponse {
                    summary: Summary::default(),
                    state: PeerState::default(),
                    listing: Some(listing),
                })
            })
        };
        let (offer, delay) = (Offer::Ids(Vec::new()), Duration::from_millis(100));
        let response_count = start_dishonest_peer(&cluster, offer, delay, answer_request).await;
        sleep_seconds(5).await;
        let changes: Vec<_> = (0..10)
            .map(|index| sign_text(&cluster, 0, &index.to_string(), "text"))
            .collect();
        let (entries, blobs): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        cluster.meshes[0]
            .log()
            .append(&entries, &blobs)
            .await
            .unwrap();
        let has_texts = |mesh: &Mesh| entries.iter().all(|entry| has_text(mesh, entry));
        cluster.wait_until(0..3, 3, has_texts).await;

        sleep_seconds(900).await;
        assert!(response_count.swap(0, Ordering::Relaxed) > 1000);
        sleep_seconds(60).await;
        assert_eq!(response_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn blobs_that_no_box_has_cost_few_packets_and_hide_no_other() {
    run_simulation(async {
        let cluster = start_cluster(1, 4).await;
        let (entry, blob) = sign_text(&cluster, 0, "house", "text");
        let mut entries: Vec<_> = (0..60)
            .map(|index| sign_text(&cluster, 0, &index.to_string(), "text").0)
            .collect();
        cluster.meshes[0].log().append(&entries, &[]).await.unwrap();
        sleep_seconds(7200).await;
        cluster.take_packet_count();
        sleep_seconds(3600).await;
        let packet_count = cluster.take_packet_count();
        assert!(
            packet_count <= 4 * 2 * 2 * 60,
            "packet_count is {packet_count}"
        );

        entries = vec![entry];
        cluster
            .network
            .apply_fault(&LinkFault::Partition(vec![VICTIM]));
        cluster.meshes[0]
            .log()
            .append(&entries, &[blob])
            .await
            .unwrap();
        sleep_seconds(60).await;
        cluster.network.apply_fault(&LinkFault::Heal);
        cluster
            .wait_until(0..4, 30, |mesh| has_text(mesh, &entries[0]))
            .await;
    });
}
