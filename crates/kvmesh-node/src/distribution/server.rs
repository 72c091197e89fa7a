//! Serves chunks to members, and to the gateways of other zones.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::identity::NodeId;
use kvmesh_net::mesh::Mesh;
use kvmesh_net::transport::{Datagram, Service, Stream};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::timeout;

use super::messages::{
    MAX_MESSAGE_BYTES, Progress, Request, Response, STALL_TIMEOUT, TRANSFER_TIMEOUT,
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
                send_frames(stream, vec![response.into()]).await
            }
            Request::Chunk { hash, index } => {
                let transfer = self.distributor.get_transfer(&hash)?;
                self.send_chunk(stream, &transfer, index, member_lock).await
            }
        }
    }

    async fn send_chunk(
        &self,
        stream: Stream,
        transfer: &Transfer,
        index: u64,
        member_lock: &Mutex<()>,
    ) -> Option<()> {
        let chunk_count = transfer.get_chunk_count();
        (index <= chunk_count).then_some(())?;
        // A member's next request can overtake its acknowledgment of the previous chunk.
        let member_guard = timeout(STALL_TIMEOUT / 2, member_lock.lock()).await.ok();
        let guards = member_guard.zip(self.upload_slots.try_acquire().ok());
        let is_ready = index < chunk_count && !self.distributor.budget.is_transferring_blocks();
        let guards = guards.filter(|_| is_ready);
        let frames = match guards {
            Some(_) => {
                let chunk = self.distributor.read_held_chunk(transfer, index).await?;
                vec![encode(&Response::Chunk).into(), chunk.encoded]
            }
            None => vec![encode(&Response::Later).into()],
        };
        send_frames(stream, frames).await
    }
}

async fn send_frames(mut stream: Stream, frames: Vec<Bytes>) -> Option<()> {
    let send = async {
        for frame in frames {
            stream.write_frame(frame).await?;
        }
        stream.finish().await
    };
    timeout(TRANSFER_TIMEOUT, send).await.ok()?.ok()
}
