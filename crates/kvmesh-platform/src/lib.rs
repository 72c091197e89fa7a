//! What a node takes from outside, so that the same code runs as a process and in virtual time.
//!
//! Node code reads monotonic time from `tokio::time`, which the simulator pauses. It spawns,
//! draws random numbers and performs I/O only through a [`Platform`]. Every `select!` is `biased`,
//! because an unbiased one draws from a per-process generator. There is no calendar time: a box
//! has no real-time clock, and `clippy.toml` disallows reading one.

mod disk;
mod disk_deadline;
mod disk_scheduler;
mod lock_map;
pub mod lookup_scope;
pub mod os;
pub mod rate_limiter;
mod read_throttle;
mod socket;
mod state_file;
pub mod timing;

use std::sync::Arc;

use futures::future::BoxFuture;
use kvmesh_core::trace::Event;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

pub use disk::{
    Disk, FileEntry, TEMPORARY_SUFFIX, commit_file, commit_file_via, read_optional_file,
    retry_until_success,
};
pub use disk_scheduler::{Deferral, DiskDeferral, DiskScheduler, READ_TIMEOUT, ReadPriority};
pub use lock_map::LockMap;
pub use socket::{MAX_DATAGRAM_BYTES, MAX_UDP_PAYLOAD_BYTES, SAFE_UDP_PAYLOAD_BYTES, Socket};
pub use state_file::{HeaderOrder, StateFile};

/// Runs a node's tasks. The simulator kills or pauses a node through its spawner.
pub trait Spawner: Send + Sync {
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs a long computation without blocking the node's tasks. In virtual time, it takes none.
    fn spawn_blocking(&self, computation: Box<dyn FnOnce() + Send>) {
        computation();
    }
}

pub trait Observer: Send + Sync {
    fn record_event(&self, event: Event);
}

#[derive(Clone)]
pub struct Platform {
    pub spawner: Arc<dyn Spawner>,
    pub socket: Arc<dyn Socket>,
    pub disk: Arc<DiskScheduler>,
    pub observer: Arc<dyn Observer>,
    /// A cryptographic generator, seeded differently at every start.
    pub rng: Arc<Mutex<StdRng>>,
}

impl Platform {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawner.spawn(Box::pin(task));
    }

    /// Returns an independent generator for one component.
    pub fn fork_rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.rng.lock())
    }
}
