//! The open QUIC connections of one endpoint, with idle expiry and least-recently-used eviction.

use std::sync::Arc;
use std::time::Duration;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::Platform;
use parking_lot::Mutex;
use quinn::{Connection, Side};
use tokio::time::Instant;

/// QUIC then drops a connection on both sides without a packet. A longer timeout saves few
/// handshakes, and lets idle connections fill the pool for days; see journal/flat-memory.md.
pub(super) const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Above this count, idle connections are closed. Each takes about 40 KB.
const TARGET_CONNECTIONS: usize = 48;
/// Above this count, busy connections are closed too.
const MAX_CONNECTIONS: usize = 1024;
/// A peer that reconnects may still be using its previous connection.
const MAX_CONNECTIONS_PER_PEER_AND_SIDE: usize = 2;

pub(super) fn close_connection(connection: &Connection) {
    connection.close(0u32.into(), b"");
}

pub(super) struct PooledConnection {
    pub peer: NodeId,
    pub connection: Connection,
    last_used_at: Mutex<Instant>,
}

impl PooledConnection {
    pub fn get_idle_time(&self) -> Duration {
        self.last_used_at.lock().elapsed()
    }

    fn is_open(&self) -> bool {
        self.connection.close_reason().is_none()
    }

    /// Records that the peer was heard from.
    pub fn mark_used(&self) {
        *self.last_used_at.lock() = Instant::now();
    }
}

/// A connection is busy while a stream holds a reference to it.
pub(super) struct ConnectionPool {
    platform: Platform,
    connections: Arc<Mutex<Vec<Arc<PooledConnection>>>>,
}

impl ConnectionPool {
    pub fn new(platform: &Platform) -> Self {
        Self {
            platform: platform.clone(),
            connections: Arc::default(),
        }
    }

    /// Returns an open connection that this box initiated.
    pub fn find_outgoing(&self, peer: &NodeId) -> Option<Arc<PooledConnection>> {
        let is_usable = |entry: &&Arc<PooledConnection>| {
            entry.peer == *peer && entry.connection.side() == Side::Client && entry.is_open()
        };
        self.connections.lock().iter().find(is_usable).cloned()
    }

    pub fn insert(&self, peer: NodeId, connection: Connection) -> Arc<PooledConnection> {
        self.remove_when_closed(connection.clone());
        let mut connections = self.connections.lock();
        connections.retain(|entry| entry.is_open());
        connections.sort_by_key(|entry| *entry.last_used_at.lock());
        let is_sibling = |entry: &PooledConnection| {
            entry.peer == peer && entry.connection.side() == connection.side()
        };
        let mut sibling_count = connections.iter().filter(|entry| is_sibling(entry)).count();
        let mut total_count = connections.len();
        connections.retain(|entry| {
            let is_idle = Arc::strong_count(entry) == 1;
            let is_evicted = total_count
                >= if is_idle {
                    TARGET_CONNECTIONS
                } else {
                    MAX_CONNECTIONS
                }
                || (is_sibling(entry) && sibling_count >= MAX_CONNECTIONS_PER_PEER_AND_SIDE);
            if is_evicted {
                close_connection(&entry.connection);
                total_count -= 1;
                sibling_count -= usize::from(is_sibling(entry));
            }
            !is_evicted
        });
        let entry = Arc::new(PooledConnection {
            peer,
            connection,
            last_used_at: Mutex::new(Instant::now()),
        });
        connections.push(entry.clone());
        entry
    }

    /// A closed connection keeps its buffers until its last handle is dropped.
    fn remove_when_closed(&self, connection: Connection) {
        let connections = self.connections.clone();
        self.platform.spawn(async move {
            connection.closed().await;
            connections.lock().retain(|entry| entry.is_open());
        });
    }

    pub fn remove_peer(&self, peer: &NodeId) {
        for entry in self
            .connections
            .lock()
            .extract_if(.., |entry| entry.peer == *peer)
        {
            close_connection(&entry.connection);
        }
    }
}
