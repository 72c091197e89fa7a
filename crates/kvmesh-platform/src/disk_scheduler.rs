//! Orders a node's disk operations, so that a prompt's reads do not queue behind the others.
//!
//! An SD card serves one operation at a time and has no priorities. So the queue is kept here,
//! where it can be paused, and the card gets at most one background operation and one read for a peer.

use std::collections::BTreeSet;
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

use crate::disk_deadline::{Access, Deadlines};
use crate::{Disk, FileEntry, LockMap, Spawner};

/// Keeps a long or hung run of a prompt's reads from starving the writes of records.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(3);
/// An operation that takes longer releases its queue. A read of a bad sector can hang for minutes,
/// and must not block the writes of records, or all uploads.
const QUEUE_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// Of a read, from the time at which the card gets it. A prompt may lose 5 s to flash, so it can
/// still read other blocks after one timeout.
pub const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// A listing reads the metadata of up to 100,000 files.
const LIST_TIMEOUT: Duration = Duration::from_secs(20);
/// Of every other operation. A healthy card can stall an fsync for many seconds.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);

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

/// Its methods of [`Disk`] are background operations. An operation that hangs fails with `TimedOut`.
pub struct DiskScheduler {
    pub(crate) device: Arc<dyn Disk>,
    deadlines: Deadlines,
    upload_queue: Queue,
    background_queue: Queue,
    directory_locks: LockMap<String>,
    /// Those whose last read or listing failed, and that were neither replaced nor removed since.
    unreadable_paths: parking_lot::Mutex<BTreeSet<String>>,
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
            deadlines: Deadlines::new(spawner),
            upload_queue: Queue::default(),
            background_queue: Queue::default(),
            directory_locks: LockMap::default(),
            unreadable_paths: Default::default(),
        }
    }

    /// Returns a scheduler of the same device, whose queues no deferral of this one affects.
    pub fn create_sibling(&self) -> Self {
        Self::new(self.device.clone(), self.deadlines.spawner.clone())
    }

    /// Omits file names, because those of private blocks must not leave the box.
    pub fn list_unreadable_directories(&self) -> BTreeSet<String> {
        (self.unreadable_paths.lock().iter())
            .filter_map(|path| path.split('/').next().map(str::to_owned))
            .collect()
    }

    pub fn mark_unreadable(&self, path: &str) {
        self.unreadable_paths.lock().insert(path.to_owned());
    }

    fn record_read<T>(&self, path: &str, result: io::Result<T>) -> io::Result<T> {
        match &result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => self.mark_unreadable(path),
            _ => drop(self.unreadable_paths.lock().take(path)),
        }
        result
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
        self.read_with_timeout(path, priority, READ_TIMEOUT).await
    }

    pub async fn read_with_timeout(
        &self,
        path: &str,
        priority: ReadPriority,
        read_timeout: Duration,
    ) -> io::Result<Bytes> {
        let queue = match priority {
            ReadPriority::Background => Some(&self.background_queue),
            ReadPriority::Upload => Some(&self.upload_queue),
            ReadPriority::Prompt => None,
        };
        let (disk, owned_path) = (self.device.clone(), path.to_owned());
        let accesses = vec![Access::Read(path.to_owned())];
        let operation = async move { disk.read(&owned_path).await }.boxed();
        let read = self.run_queued(queue, accesses, read_timeout, operation);
        self.record_read(path, read.await)
    }

    /// Runs a background operation that changes `paths`, and passes it the first of them.
    async fn run_write<F: Future<Output = io::Result<()>> + Send + 'static>(
        &self,
        paths: &[&str],
        create_operation: impl FnOnce(Arc<dyn Disk>, String) -> F,
    ) -> io::Result<()> {
        let accesses = Vec::from_iter(paths.iter().map(|&path| Access::Write(path.to_owned())));
        let operation = create_operation(self.device.clone(), paths[0].to_owned()).boxed();
        let queue = Some(&self.background_queue);
        self.run_queued(queue, accesses, WRITE_TIMEOUT, operation)
            .await?;
        for path in paths {
            self.unreadable_paths.lock().remove(*path);
        }
        Ok(())
    }

    async fn run_queued<T: Send + 'static>(
        &self,
        queue: Option<&Queue>,
        accesses: Vec<Access>,
        duration: Duration,
        operation: BoxFuture<'static, io::Result<T>>,
    ) -> io::Result<T> {
        let operation = (self.deadlines.clone()).run_operation(accesses, duration, operation);
        let future = match queue {
            Some(queue) => run_with_guard(operation, queue.wait_for_turn().await).boxed(),
            None => operation.boxed(),
        };
        let mut in_flight = OperationInFlight {
            future: None,
            spawner: &*self.deadlines.spawner,
        };
        let result = in_flight.future.insert(future).await;
        in_flight.future = None;
        result
    }
}

impl Queue {
    async fn wait_for_turn(&self) -> OwnedMutexGuard<()> {
        let guard = self.lock.clone().lock_owned().await;
        if *self.deferral_count.borrow() > 0 {
            let mut deferral_count = self.deferral_count.subscribe();
            let _ = timeout(
                DEFERRAL_TIMEOUT,
                deferral_count.wait_for(|count| *count == 0),
            )
            .await;
        }
        guard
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
        let (disk, path) = (self.device.clone(), path.to_owned());
        let accesses = vec![Access::Write(path.clone())];
        let operation = async move { disk.overwrite_file(&path).await }.boxed();
        self.run_queued(None, accesses, WRITE_TIMEOUT, operation)
            .await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.read_with_priority(path, ReadPriority::Background)
            .await
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, sync: bool) -> io::Result<()> {
        self.run_write(&[path], |disk, path| async move {
            disk.write(&path, parts, sync).await
        })
        .await
    }

    async fn read_range(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        let (disk, path) = (self.device.clone(), path.to_owned());
        let accesses = vec![Access::Read(path.clone())];
        let operation = async move { disk.read_range(&path, offset, length).await }.boxed();
        let queue = Some(&self.background_queue);
        self.run_queued(queue, accesses, READ_TIMEOUT, operation)
            .await
    }

    async fn write_range(&self, path: &str, offset: u64, content: Bytes) -> io::Result<()> {
        self.run_write(&[path], |disk, path| async move {
            disk.write_range(&path, offset, content).await
        })
        .await
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        let paths = [source, destination];
        let destination = destination.to_owned();
        self.run_write(&paths, |disk, source| async move {
            disk.rename(&source, &destination).await
        })
        .await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.run_write(
            &[path],
            |disk, path| async move { disk.remove(&path).await },
        )
        .await
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.run_write(&[directory], |disk, directory| async move {
            disk.sync_directory(&directory).await
        })
        .await
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        let (disk, path) = (self.device.clone(), directory.to_owned());
        let accesses = vec![Access::Read(path.clone())];
        let operation = async move { disk.list(&path).await }.boxed();
        let queue = Some(&self.background_queue);
        let listing = self.run_queued(queue, accesses, LIST_TIMEOUT, operation);
        self.record_read(directory, listing.await)
    }

    async fn count_free_bytes(&self, directory: &str) -> io::Result<Option<u64>> {
        let (disk, path) = (self.device.clone(), directory.to_owned());
        let accesses = vec![Access::Read(format!("{directory}/"))];
        let operation = async move { disk.count_free_bytes(&path).await }.boxed();
        self.run_queued(None, accesses, READ_TIMEOUT, operation)
            .await
    }

    async fn lock_directory(&self, directory: &str) -> Option<OwnedMutexGuard<()>> {
        Some(self.directory_locks.lock_key(directory.to_owned()).await)
    }
}
