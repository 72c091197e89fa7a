//! The QUIC endpoint of one traffic class: connects on demand and admits members.
//!
//! Only the client of a connection opens streams. Its first unidirectional stream holds its
//! credential, and later ones are empty liveness checks.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvmesh_core::identity::{KeyPair, NodeId};
use kvmesh_platform::{LockMap, Platform};
use parking_lot::Mutex;
use quinn::{Connection, Incoming, Side};
use rand::RngExt;
use tokio::sync::mpsc;

use super::limits::{PeerLimiter, create_packet_limiter};
use super::packet::PacketSocket;
use super::packet::TrafficClass;
use super::packet_kind::PacketKind;
use super::pool::{ConnectionPool, PooledConnection, close_connection};
use super::quic_config::{
    RECEIVE_WINDOW_BYTES, REQUEST_WINDOW_BYTES, create_endpoint_config, create_transport_config,
};
use super::quic_runtime::{PlatformRuntime, QuicSocket};
use super::service::{MAX_CREDENTIAL_BYTES, PeerDirectory, Service, ServiceQueues};
use super::stream::Stream;
use super::tls::{TlsConfigs, get_peer_id};

const PACKET_QUEUE_CAPACITY: usize = 1024;
const MAX_HANDSHAKES: usize = 256;
const MAX_HANDSHAKES_PER_ADDRESS: usize = 4;
/// For an incoming handshake with its credential, and for the first byte of an incoming stream.
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(15);
/// After this idle time the peer may have restarted, so a connection is checked before reuse.
const LIVENESS_CHECK_IDLE_TIME: Duration = Duration::from_secs(1);

type BoxedError = Box<dyn Error + Send + Sync>;

/// Where both endpoints deliver incoming streams.
pub(super) struct StreamSink {
    pub queues: ServiceQueues<Stream>,
    pub limiter: Arc<PeerLimiter>,
}

pub(super) struct QuicEndpoint {
    class: TrafficClass,
    platform: Platform,
    directory: Arc<dyn PeerDirectory>,
    endpoint: quinn::Endpoint,
    packet_sender: mpsc::Sender<(SocketAddr, Bytes)>,
    stream_sink: Arc<StreamSink>,
    pub pool: ConnectionPool,
    /// Makes concurrent callers share one handshake.
    connect_locks: LockMap<NodeId>,
    /// The sources of the incoming handshakes in progress.
    handshake_sources: Mutex<Vec<SocketAddr>>,
}

/// Closes a connection whose liveness check fails, times out or is cancelled. Its retransmission
/// back-off would otherwise delay later streams by minutes.
struct CloseGuard<'a>(Option<&'a Connection>);

impl Drop for CloseGuard<'_> {
    fn drop(&mut self) {
        self.0.inspect(|connection| close_connection(connection));
    }
}

impl QuicEndpoint {
    pub fn start(
        class: TrafficClass,
        platform: &Platform,
        key_pair: &KeyPair,
        tls: &TlsConfigs,
        socket: Arc<PacketSocket>,
        directory: Arc<dyn PeerDirectory>,
        stream_sink: Arc<StreamSink>,
    ) -> Arc<Self> {
        let is_ipv6 = socket.socket.local_address().is_ipv6();
        let mut server_transport_config = create_transport_config(class, Side::Server, is_ipv6);
        server_transport_config.receive_window(REQUEST_WINDOW_BYTES.into());
        let mut server_config = quinn::ServerConfig::with_crypto(tls.server.clone());
        server_config
            .transport_config(Arc::new(server_transport_config))
            .max_incoming(MAX_HANDSHAKES)
            .incoming_buffer_size(16 << 10);
        server_config.validation_token.sent(0);
        let mut client_config = quinn::ClientConfig::new(tls.client.clone());
        client_config.transport_config(Arc::new(create_transport_config(
            class,
            Side::Client,
            is_ipv6,
        )));

        let kind = match class {
            TrafficClass::Control => PacketKind::ControlQuic,
            TrafficClass::Block => PacketKind::BlockQuic,
        };
        let (packet_sender, packets) = mpsc::channel(PACKET_QUEUE_CAPACITY);
        let mut endpoint = quinn::Endpoint::new_with_abstract_socket(
            create_endpoint_config(key_pair, platform.fork_rng().random()),
            Some(server_config),
            Arc::new(QuicSocket {
                kind,
                socket,
                packets: Mutex::new(packets),
            }),
            Arc::new(PlatformRuntime(platform.spawner.clone())),
        )
        .expect("QuicSocket::local_addr is infallible");
        endpoint.set_default_client_config(client_config);

        let endpoint = Arc::new(Self {
            class,
            platform: platform.clone(),
            directory,
            endpoint,
            packet_sender,
            stream_sink,
            pool: ConnectionPool::new(platform),
            connect_locks: LockMap::default(),
            handshake_sources: Mutex::default(),
        });
        platform.spawn(endpoint.clone().accept_connections());
        endpoint
    }

    pub fn receive_packet(&self, source: SocketAddr, payload: Bytes) {
        let _ = self.packet_sender.try_send((source, payload));
    }

    /// The caller has established that `peer` may get `credential`, and applies the timeout.
    pub async fn open_stream(
        &self,
        peer: NodeId,
        address: SocketAddr,
        service: Service,
        credential: Bytes,
    ) -> Result<Stream, BoxedError> {
        let entry = self.get_connection(peer, address, credential).await?;
        let (send_stream, receive_stream) = entry.connection.open_bi().await?;
        Ok(Stream::new(
            entry,
            send_stream,
            receive_stream,
            Some(service),
        ))
    }

    async fn get_connection(
        &self,
        peer: NodeId,
        address: SocketAddr,
        credential: Bytes,
    ) -> Result<Arc<PooledConnection>, BoxedError> {
        let _guard = self.connect_locks.lock_key(peer).await;
        if let Some(entry) = self.pool.find_outgoing(&peer) {
            if entry.get_idle_time() < LIVENESS_CHECK_IDLE_TIME {
                return Ok(entry);
            }
            let mut close_guard = CloseGuard(Some(&entry.connection));
            let is_same_host = entry.connection.remote_address().ip().to_canonical()
                == address.ip().to_canonical();
            if is_same_host && check_liveness(&entry.connection).await.is_ok() {
                close_guard.0 = None;
                entry.mark_used();
                return Ok(entry.clone());
            }
        }
        let connection = self.endpoint.connect(address, "kvmesh")?.await?;
        let actual_peer = get_peer_id(&connection);
        if actual_peer != Some(peer) {
            return Err(format!("the box at {address} has the ID {actual_peer:?}").into());
        }
        // Dropping the stream finishes it.
        connection.open_uni().await?.write_chunk(credential).await?;
        Ok(self.pool.insert(peer, connection))
    }

    async fn accept_connections(self: Arc<Self>) {
        let mut limiter = create_packet_limiter();
        while let Some(incoming) = self.endpoint.accept().await {
            let source = incoming.remote_address();
            let mut sources = self.handshake_sources.lock();
            let same_source_count = sources.iter().filter(|other| **other == source).count();
            if sources.len() >= MAX_HANDSHAKES
                || same_source_count >= MAX_HANDSHAKES_PER_ADDRESS
                || !limiter.try_spend(source, 1.0)
            {
                incoming.ignore();
            } else {
                sources.push(source);
                self.platform.spawn(self.clone().serve_connection(incoming));
            }
        }
    }

    async fn authenticate_client(&self, incoming: Incoming) -> Option<Arc<PooledConnection>> {
        let connection = incoming.await.ok()?;
        let peer = get_peer_id(&connection)?;
        let mut credential_stream = connection.accept_uni().await.ok()?;
        let credential = credential_stream
            .read_to_end(MAX_CREDENTIAL_BYTES)
            .await
            .ok()?;
        self.directory
            .authorize_peer(&peer, &credential)
            .then_some(())?;
        if self.class == TrafficClass::Control {
            connection.set_receive_window(RECEIVE_WINDOW_BYTES.into());
        }
        Some(self.pool.insert(peer, connection))
    }

    async fn serve_connection(self: Arc<Self>, incoming: Incoming) {
        let source = incoming.remote_address();
        let result =
            tokio::time::timeout(ACCEPT_TIMEOUT, Box::pin(self.authenticate_client(incoming)))
                .await;
        {
            let mut sources = self.handshake_sources.lock();
            if let Some(index) = sources.iter().position(|other| *other == source) {
                sources.swap_remove(index);
            }
        }
        // A weak reference leaves the connection idle between streams.
        let Some((connection, weak_entry)) = result
            .ok()
            .flatten()
            .map(|entry| (entry.connection.clone(), Arc::downgrade(&entry)))
        else {
            return;
        };
        loop {
            tokio::select! {
                biased;
                result = connection.accept_bi() => {
                    let (Ok((send_stream, receive_stream)), Some(entry)) = (result, weak_entry.upgrade()) else {
                        return;
                    };
                    entry.mark_used();
                    let stream = Stream::new(entry, send_stream, receive_stream, None);
                    self.platform.spawn(self.clone().dispatch_stream(stream));
                }
                result = connection.accept_uni() => {
                    let (Ok(mut liveness_check), Some(entry)) = (result, weak_entry.upgrade()) else {
                        return;
                    };
                    entry.mark_used();
                    // Reading the end avoids a STOP_SENDING frame.
                    let _ = liveness_check.read_to_end(0).await;
                }
            }
        }
    }

    async fn dispatch_stream(self: Arc<Self>, mut stream: Stream) {
        if let Ok(Some(service_code)) =
            tokio::time::timeout(ACCEPT_TIMEOUT, stream.read_service_code()).await
            && let Some(service) = Service::from_code(service_code)
            && service.is_bulk() == (self.class == TrafficClass::Block)
            && self.directory.may_serve(&stream.peer(), service)
            && (self.stream_sink.limiter).admit_message(stream.peer(), Some(service_code))
        {
            self.stream_sink.queues.try_push(service_code, stream);
        }
    }
}

/// Waits for the peer to acknowledge an empty stream. A restarted peer resets the connection instead.
async fn check_liveness(connection: &Connection) -> Result<(), BoxedError> {
    let mut stream = connection.open_uni().await?;
    stream.finish()?;
    stream.stopped().await?;
    Ok(())
}
