//! Serves chunks to members, and to the gateways of other zones.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::{Datagram, Service, Stream};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::timeout;

use super::messages::{
    KEEP_ALIVE_INTERVAL, MAX_MESSAGE_BYTES, Progress, Request, Response, STALL_TIMEOUT,
    TRANSFER_TIMEOUT,
};
use super::{Distributor, Transfer};

/// Bounds the memory of chunks, and leaves most of a link's queue to blocks.
const MAX_UPLOAD_COUNT: usize = 2;
/// Further streams are reset, and their requesters choose other holders.
const MAX_STREAM_COUNT: usize = 48;
const MAX_MEMBER_STREAM_COUNT: usize = 3;

struct Server {
    distributor: Arc<Distributor>,
    mesh: Mesh,
    upload_slots: Semaphore,
}

pub fn start_server(distributor: Arc<Distributor>, mesh: &Mesh) {
    let (platform, transport) = (distributor.env.platform.clone(), mesh.transport());
    let server = Arc::new(Server {
        distributor,
        mesh: mesh.clone(),
        upload_slots: Semaphore::new(MAX_UPLOAD_COUNT),
    });
    transport.set_idempotence_check(Service::Files, |_| true);
    platform.spawn((server.clone()).answer_datagrams(transport.receive_datagrams(Service::Files)));
    platform.spawn(server.accept_streams(transport.accept_streams(Service::Files)));
}

impl Server {
    async fn answer_datagrams(self: Arc<Self>, mut datagrams: mpsc::Receiver<Datagram>) {
        while let Some(datagram) = datagrams.recv().await {
            if let Ok(progress) = decode(&datagram.payload) {
                let chunk_count = self.record_progress(datagram.peer, progress);
                if let Some(responder) = datagram.responder {
                    responder.respond(&encode(&chunk_count));
                }
            }
        }
    }

    /// Returns this box's chunk count.
    fn record_progress(&self, peer: NodeId, progress: Progress) -> u64 {
        let Some(transfer) = self.distributor.get_transfer(&progress.hash) else {
            return 0;
        };
        if progress.chunk_count > transfer.get_chunk_count() {
            *transfer.offering_peer.lock() = Some(peer);
            transfer.offer_wakeup.notify_one();
        }
        transfer.get_chunk_count()
    }

    async fn accept_streams(self: Arc<Self>, mut streams: mpsc::Receiver<Stream>) {
        // Each of a member's streams holds a reference to its lock, which allows one upload at a time.
        let mut member_locks = BTreeMap::<NodeId, Arc<Mutex<()>>>::new();
        while let Some(stream) = streams.recv().await {
            member_locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            let stream_count: usize = member_locks
                .values()
                .map(|lock| Arc::strong_count(lock) - 1)
                .sum();
            let lock = member_locks.entry(stream.peer()).or_default();
            if stream_count < MAX_STREAM_COUNT && Arc::strong_count(lock) <= MAX_MEMBER_STREAM_COUNT
            {
                let (server, lock) = (self.clone(), lock.clone());
                let task = async move { _ = server.serve_stream(stream, &lock).await };
                self.distributor.env.platform.spawn(task);
            }
        }
    }

    /// The transport checks a peer when a stream opens, but accepts any box of another zone.
    async fn is_authorized(&self, peer: &NodeId) -> bool {
        let gateway = self.mesh.gateway();
        match gateway.is_foreign_peer(peer) {
            true => gateway.authorize_gateway(peer).await.is_ok(),
            false => !self.mesh.is_revoked(peer),
        }
    }

    async fn serve_stream(&self, mut stream: Stream, member_lock: &Mutex<()>) -> Option<()> {
        let read = stream.read_frame(MAX_MESSAGE_BYTES, STALL_TIMEOUT);
        let request = decode(&timeout(STALL_TIMEOUT, read).await.ok()?.ok()??).ok()?;
        self.is_authorized(&stream.peer()).await.then_some(())?;
        match request {
            Request::Progress(progress) => {
                let response = encode(&self.record_progress(stream.peer(), progress));
                timeout(STALL_TIMEOUT, stream.write_frame(response.into()))
                    .await
                    .ok()?
                    .ok()?;
                timeout(STALL_TIMEOUT, stream.finish()).await.ok()?.ok()
            }
            Request::Chunk { hash, index } => {
                let transfer = self.distributor.get_transfer(&hash)?;
                self.send_chunk(stream, &transfer, index, member_lock).await
            }
        }
    }

    async fn send_chunk(
        &self,
        mut stream: Stream,
        transfer: &Transfer,
        index: u64,
        member_lock: &Mutex<()>,
    ) -> Option<()> {
        let mut preparation = pin!(async {
            transfer.wait_for_chunk_count(|count| count > index).await;
            self.distributor.budget.yield_to_prompts().await;
            let guards = (member_lock.lock().await, self.upload_slots.acquire().await);
            Some((
                self.distributor.read_held_chunk(transfer, index).await?,
                guards,
            ))
        });
        let (chunk, _guards) = loop {
            if let Ok(result) = timeout(KEEP_ALIVE_INTERVAL, &mut preparation).await {
                break result?;
            }
            (!transfer.removal.is_cancelled() && index <= transfer.get_chunk_count() + 1)
                .then_some(())?;
            let write = stream.write_frame(encode(&Response::Pending).into());
            timeout(STALL_TIMEOUT, write).await.ok()?.ok()?;
        };
        let upload = async {
            stream.write_frame(encode(&Response::Chunk).into()).await?;
            stream.write_frame(chunk.encoded).await?;
            stream.finish().await
        };
        timeout(TRANSFER_TIMEOUT, upload).await.ok()?.ok()
    }
}
