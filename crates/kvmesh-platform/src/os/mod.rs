//! The [`Platform`] of a real process.

mod disk;
mod socket;
mod trace_file;

use std::io;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::{StdRng, SysRng};
use tokio::runtime::Handle;

use crate::{DiskScheduler, Platform, Spawner};
pub use disk::{DEFAULT_MAX_FILE_BYTES, OsDisk, overwrite_file};
use socket::OsSocket;
use trace_file::TraceFile;
pub use trace_file::TraceRecord;

#[derive(Clone, Debug)]
pub struct OsConfig {
    pub data_directory: PathBuf,
    pub listen_address: SocketAddr,
    /// Sends every datagram to this port of the peer's IP address, where the lab's emulator
    /// listens. All peers must then use the port of `listen_address`.
    pub relay_port: Option<u16>,
    /// Receives one [`TraceRecord`] per line.
    pub trace_file: Option<PathBuf>,
}

/// Binds the socket and opens the trace file. Must be called within a tokio runtime.
pub fn create_platform(config: OsConfig) -> io::Result<Platform> {
    create_platform_with_file_limit(config, Arc::new(DEFAULT_MAX_FILE_BYTES.into()))
}

/// Like [`create_platform`]. `max_file_bytes` must exceed the largest block file before one is read.
pub fn create_platform_with_file_limit(
    config: OsConfig,
    max_file_bytes: Arc<AtomicU64>,
) -> io::Result<Platform> {
    let runtime = Handle::try_current().map_err(io::Error::other)?;
    let socket = OsSocket::bind(config.listen_address, config.relay_port).map_err(|error| {
        let message = format!("cannot bind UDP address {}: {error}", config.listen_address);
        io::Error::new(error.kind(), message)
    })?;
    let rng = StdRng::try_from_rng(&mut SysRng).map_err(io::Error::other)?;
    let spawner = Arc::new(runtime);
    let mut device = OsDisk::new(config.data_directory);
    device.max_file_bytes = max_file_bytes;
    Ok(Platform {
        spawner: spawner.clone(),
        socket: Arc::new(socket),
        disk: Arc::new(DiskScheduler::new(Arc::new(device), spawner)),
        observer: Arc::new(TraceFile::open(config.trace_file.as_deref())?),
        rng: Arc::new(Mutex::new(rng)),
    })
}

/// Returns `data_directory` as a disk with deadlines. Must be called within a tokio runtime.
pub fn open_disk(data_directory: &std::path::Path) -> DiskScheduler {
    let device = Arc::new(OsDisk::new(data_directory));
    DiskScheduler::new(device, Arc::new(Handle::current()))
}

/// A panic ends the process. Without the task, a node would look healthy, and nothing would restart it.
impl Spawner for Handle {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        Handle::spawn(self, async {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                std::process::abort();
            }
        });
    }

    fn spawn_blocking(&self, computation: Box<dyn FnOnce() + Send>) {
        Handle::spawn_blocking(self, computation);
    }
}

/// Adds `path` to the message of `error`, and keeps its kind.
fn add_path(error: io::Error, path: &std::path::Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
