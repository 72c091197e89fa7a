//! The transport on a simulated network.

mod congestion;
mod datagrams;
mod limits;
mod path_mtu;
mod pauses;
mod repetition;
mod streams;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_net::transport::{Datagram, PeerDirectory, Service, Stream, Transport, TransportError};
use kvmesh_platform::Platform;
use kvmesh_sim::{LinkConfig, LinkFault, SimNetwork, get_node_address};
use parking_lot::Mutex;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const SLICE_BYTES: usize = 64 << 10;
const CREDENTIAL: &[u8] = &[7; 250];

fn get_key_pair(node: usize) -> KeyPair {
    KeyPair::from_seed(std::array::from_fn(|index| {
        (node + 1).to_le_bytes()[index % 2]
    }))
}

fn get_id(node: usize) -> NodeId {
    get_key_pair(node).public_key()
}

struct Directory {
    members: Vec<(NodeId, SocketAddr)>,
    credential: &'static [u8],
    revoked: Mutex<BTreeSet<NodeId>>,
}

impl PeerDirectory for Directory {
    fn get_credential(&self) -> Bytes {
        Bytes::from_static(self.credential)
    }

    fn authorize_peer(&self, peer: &NodeId, credential: &[u8]) -> bool {
        !self.revoked.lock().contains(peer)
            && (self.get_address(peer).is_some() || credential == CREDENTIAL)
    }

    fn get_address(&self, peer: &NodeId) -> Option<SocketAddr> {
        self.members
            .iter()
            .find(|member| member.0 == *peer)
            .map(|member| member.1)
    }
}

/// Echoes requests, records one-way datagrams, and serves slices on streams.
struct TestNode {
    platform: Platform,
    transport: Transport,
    directory: Arc<Directory>,
    received_payloads: Arc<Mutex<Vec<Bytes>>>,
    upload_results: Arc<Mutex<Vec<Result<(), TransportError>>>>,
}

impl TestNode {
    fn start(
        network: &SimNetwork,
        node: usize,
        members: &[usize],
        credential: &'static [u8],
    ) -> Self {
        let platform = network.start_node(node);
        let members = members
            .iter()
            .map(|&member| (get_id(member), get_node_address(member)))
            .collect();
        let directory = Arc::new(Directory {
            members,
            credential,
            revoked: Mutex::default(),
        });
        let transport = Transport::start(&platform, &get_key_pair(node), directory.clone());
        let node = Self {
            platform,
            transport,
            directory,
            received_payloads: Arc::default(),
            upload_results: Arc::default(),
        };

        let mut datagrams = node.transport.receive_datagrams(Service::Status);
        let received_payloads = node.received_payloads.clone();
        node.platform.spawn(async move {
            while let Some(Datagram {
                payload, responder, ..
            }) = datagrams.recv().await
            {
                match responder {
                    Some(responder) => responder.respond(&payload),
                    None => received_payloads.lock().push(payload),
                }
            }
        });
        for service in [Service::Blocks, Service::Texts] {
            let mut streams = node.transport.accept_streams(service);
            let (platform, results) = (node.platform.clone(), node.upload_results.clone());
            node.platform.spawn(async move {
                while let Some(stream) = streams.recv().await {
                    let results = results.clone();
                    platform.spawn(async move {
                        let result = serve_slices(stream).await;
                        results.lock().push(result);
                    });
                }
            });
        }
        node
    }

    fn start_in_pair(network: &SimNetwork, node: usize) -> Self {
        Self::start(network, node, &[0, 1], CREDENTIAL)
    }

    async fn call_echo(&self, peer: usize, payload: &[u8]) -> Result<Bytes, TransportError> {
        self.transport
            .call(get_id(peer), Service::Status, payload, 1, SECOND)
            .await
    }

    async fn request_slices(
        &self,
        peer: usize,
        service: Service,
        slice_count: u8,
    ) -> Result<Stream, TransportError> {
        let mut stream = self
            .transport
            .open_stream(get_id(peer), service, 5 * SECOND)
            .await?;
        stream.write_frame(vec![slice_count].into()).await?;
        Ok(stream)
    }

    /// Downloads and checks `slice_count` slices.
    async fn fetch_slices(
        &self,
        peer: usize,
        service: Service,
        slice_count: u8,
    ) -> Result<(), TransportError> {
        let mut stream = self.request_slices(peer, service, slice_count).await?;
        for index in 0..slice_count {
            let frame = stream.read_frame(SLICE_BYTES, 2 * SECOND).await?;
            assert!(frame == Some(create_slice(index)), "slice {index} differs");
        }
        assert_eq!(stream.read_frame(0, 2 * SECOND).await?, None);
        Ok(())
    }
}

fn create_slice(index: u8) -> Bytes {
    (0..SLICE_BYTES)
        .map(|offset| (offset % 251) as u8 ^ index)
        .collect()
}

async fn serve_slices(mut stream: Stream) -> Result<(), TransportError> {
    let request = stream
        .read_frame(1, 5 * SECOND)
        .await?
        .expect("a request frame");
    for index in 0..request[0] {
        stream.write_frame(create_slice(index)).await?;
    }
    stream.finish().await
}

fn start_pair(config: LinkConfig) -> (SimNetwork, TestNode, TestNode) {
    let network = SimNetwork::new(config);
    let [first, second] = [0, 1].map(|node| TestNode::start_in_pair(&network, node));
    (network, first, second)
}

fn degrade_links(network: &SimNetwork, loss: f64, corruption: f64) {
    network.apply_fault(&LinkFault::Degrade {
        nodes: vec![0],
        mbps: 8.0,
        loss,
        corruption,
    });
}

/// The packets since the previous call, after ten more minutes, which would reveal keep-alives.
async fn count_packets(network: &SimNetwork) -> u64 {
    sleep(600 * SECOND).await;
    network.take_counters().count_packets()
}

/// Records the source and payload of every packet.
fn record_packets(network: &SimNetwork) -> Arc<Mutex<Vec<(usize, Bytes)>>> {
    let packets = Arc::new(Mutex::new(Vec::new()));
    let recorded_packets = packets.clone();
    network.set_packet_filter(move |packet| {
        recorded_packets
            .lock()
            .push((packet.source, packet.payload.clone()));
        true
    });
    packets
}
