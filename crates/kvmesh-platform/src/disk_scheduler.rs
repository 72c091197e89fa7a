//! Orders a node's disk operations, so that a prompt's reads do not queue behind the others.
//!
//! An SD card serves one operation at a time and has no priorities. So the queue is kept here,
//! where it can be paused, and the card gets at most one background operation and one read for a peer.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::timeout;

use crate::{Disk, FileEntry, LockMap, Spawner};

/// Keeps a long or hung run of a prompt's reads from starving the writes of records.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(3);
/// An operation that takes longer releases its queue. A read of a bad sector can hang for minutes,
/// and must not block the writes of records, or all uploads.
const QUEUE_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// Counts as one in a watched counter until it is dropped.
#[must_use]
pub struct Deferral(watch::Sender<usize>);

impl Deferral {
    pub fn new(count: &watch::Sender<usize>) -> Self {
        count.send_modify(|count| *count += 1);
        Self(count.clone())
    }
}

impl Drop for Deferral {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadPriority {
    /// Queues with the writes.
    Background,
    /// Has its own queue, so that an upload from the page cache waits for no fsync.
    Upload,
    /// Waits only for the operations in flight.
    Prompt,
}

/// Its methods of [`Disk`] are background operations.
pub struct DiskScheduler {
    pub(crate) device: Arc<dyn Disk>,
    spawner: Arc<dyn Spawner>,
    upload_queue: Queue,
    background_queue: Queue,
    directory_locks: LockMap<String>,
}

#[derive(Default)]
struct Queue {
    lock: Arc<Mutex<()>>,
    deferral_count: watch::Sender<usize>,
}

/// Each queued operation waits for up to [`DEFERRAL_TIMEOUT`] while its part of this exists.
#[must_use]
pub struct DiskDeferral {
    upload: Option<Deferral>,
    _background: Deferral,
}

impl DiskDeferral {
    pub fn resume_uploads(&mut self) {
        self.upload = None;
    }
}

impl DiskScheduler {
    pub fn new(device: Arc<dyn Disk>, spawner: Arc<dyn Spawner>) -> Self {
        Self {
            device,
            spawner,
            upload_queue: Queue::default(),
            background_queue: Queue::default(),
            directory_locks: LockMap::default(),
        }
    }

    pub fn defer_queued_operations(&self) -> DiskDeferral {
        DiskDeferral {
            upload: Some(Deferral::new(&self.upload_queue.deferral_count)),
            _background: Deferral::new(&self.background_queue.deferral_count),
        }
    }

    pub async fn read_with_priority(
        &self,
        path: &str,
        priority: ReadPriority,
    ) -> io::Result<Bytes> {
        let queue = match priority {
            ReadPriority::Background => &self.background_queue,
            ReadPriority::Upload => &self.upload_queue,
            ReadPriority::Prompt => return self.device.read(path).await,
        };
        self.run_queued(
            queue,
            path,
            |disk, path| async move { disk.read(&path).await },
        )
        .await
    }

    async fn run_queued<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        queue: &Queue,
        path: &str,
        create_operation: impl FnOnce(Arc<dyn Disk>, String) -> F,
    ) -> T {
        let guard = queue.lock.clone().lock_owned().await;
        if *queue.deferral_count.borrow() > 0 {
            let mut deferral_count = queue.deferral_count.subscribe();
            let _ = timeout(
                DEFERRAL_TIMEOUT,
                deferral_count.wait_for(|count| *count == 0),
            )
            .await;
        }
        let operation = create_operation(self.device.clone(), path.to_owned());
        let mut in_flight = OperationInFlight {
            future: None,
            spawner: &*self.spawner,
        };
        let future = run_with_guard(operation, guard).boxed();
        let result = in_flight.future.insert(future).await;
        in_flight.future = None;
        result
    }
}

async fn run_with_guard<F: Future>(operation: F, guard: OwnedMutexGuard<()>) -> F::Output {
    let mut operation = pin!(operation);
    let result = timeout(QUEUE_RELEASE_TIMEOUT, &mut operation).await;
    drop(guard);
    match result {
        Ok(output) => output,
        Err(_) => operation.await,
    }
}

/// A card cannot cancel an operation, so one whose caller is cancelled keeps its lock.
struct OperationInFlight<'a, T: 'static> {
    future: Option<BoxFuture<'static, T>>,
    spawner: &'a dyn Spawner,
}

impl<T> Drop for OperationInFlight<'_, T> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.spawner.spawn(future.map(drop).boxed());
        }
    }
}

#[async_trait]
impl Disk for DiskScheduler {
    async fn overwrite_file(&self, path: &str) -> io::Result<()> {
        self.device.overwrite_file(path).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.read_with_priority(path, ReadPriority::Background)
            .await
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, sync: bool) -> io::Result<()> {
        let queue = &self.background_queue;
        self.run_queued(queue, path, |disk, path| async move {
            disk.write(&path, parts, sync).await
        })
        .await
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        let destination = destination.to_owned();
        let queue = &self.background_queue;
        self.run_queued(queue, source, |disk, source| async move {
            disk.rename(&source, &destination).await
        })
        .await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let queue = &self.background_queue;
        self.run_queued(
            queue,
            path,
            |disk, path| async move { disk.remove(&path).await },
        )
        .await
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let queue = &self.background_queue;
        self.run_queued(queue, directory, |disk, directory| async move {
            disk.sync_directory(&directory).await
        })
        .await
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        let queue = &self.background_queue;
        self.run_queued(queue, directory, |disk, directory| async move {
            disk.list(&directory).await
        })
        .await
    }

    async fn lock_directory(&self, directory: &str) -> Option<OwnedMutexGuard<()>> {
        Some(self.directory_locks.lock_key(directory.to_owned()).await)
    }
}
