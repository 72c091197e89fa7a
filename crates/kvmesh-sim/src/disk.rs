//! An in-memory data directory that serves one operation at a time, like an SD card, and loses
//! what was not synced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_platform::{Disk, FileEntry};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::heap::allocate_for;
use crate::part_pool::{MIN_POOLED_PART_BYTES, PartPool};

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    /// The duration of every operation. Operations wait for each other in order of arrival.
    pub latency: Duration,
    /// The probability that a `read` or `list` fails.
    pub read_error_share: f64,
    /// The probability that any other operation fails. A failed `write` leaves a torn file, or one
    /// that reads as intact until a power loss. After a failed `sync_directory`, no later one makes
    /// the same changes durable, because Linux marks their pages clean.
    pub write_error_share: f64,
    /// A `write` beyond this total size fails with `StorageFull`.
    pub capacity_bytes: Option<u64>,
}

/// What happens to each `read` and `list` of some paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    Error,
    /// Lasts until the fault is cleared, and delays no other operation.
    Hang,
}

#[derive(Clone, Default)]
struct File {
    parts: Arc<[Bytes]>,
    is_synced: bool,
    /// The offsets and lengths of range writes that a power loss may zero.
    unsynced_ranges: Vec<(usize, usize)>,
    /// The same for those whose fsync failed. No later fsync repeats them.
    failed_ranges: Vec<(usize, usize)>,
}

impl File {
    fn count_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.len() as u64).sum()
    }

    fn is_durable(&self) -> bool {
        self.is_synced && self.unsynced_ranges.is_empty() && self.failed_ranges.is_empty()
    }

    fn join_parts(&self) -> Bytes {
        match &*self.parts {
            [part] => part.clone(),
            parts => parts.concat().into(),
        }
    }

    /// The pieces of `parts` that are within `range`.
    fn slice_parts(&self, range: Range<usize>) -> impl Iterator<Item = Bytes> {
        let mut part_start = 0;
        self.parts.iter().filter_map(move |part| {
            let clamp = |offset: usize| offset.saturating_sub(part_start).min(part.len());
            let (start, end) = (clamp(range.start), clamp(range.end));
            part_start += part.len();
            (start < end).then(|| part.slice(start..end))
        })
    }

    fn replace_range(&mut self, offset: usize, content: Bytes) {
        let gap = vec![0; offset.saturating_sub(self.count_bytes() as usize)];
        let suffix = self.slice_parts(offset + content.len()..usize::MAX);
        let parts = (self.slice_parts(0..offset))
            .chain([gap.into(), content])
            .chain(suffix);
        self.parts = parts.filter(|part| !part.is_empty()).collect();
    }

    /// Keeps a random prefix, and either drops or zeroes the rest.
    fn tear(&mut self, rng: &mut Xoshiro256PlusPlus) {
        let mut content = self.parts.concat();
        let kept_bytes = rng.random_range(0..=content.len());
        if rng.random() {
            content.truncate(kept_bytes);
        } else {
            content[kept_bytes..].fill(0);
        }
        self.parts = [content.into()].into();
    }
}

struct State {
    files: BTreeMap<String, File>,
    /// For each directory entry that changed since its directory's last sync, the durable one.
    durable_entries: BTreeMap<String, Option<File>>,
    /// The keys of `durable_entries` whose latest change a failed sync has marked clean.
    unsyncable_paths: BTreeSet<String>,
    faults: DiskFaults,
    /// By path prefix.
    read_faults: BTreeMap<String, ReadFault>,
    /// When the last queued operation will end.
    queue_end_time: Option<Instant>,
    is_node_starting: bool,
    /// Of the file system, from which `count_free_bytes` subtracts the files.
    reported_size_bytes: Option<u64>,
    fails_removals: bool,
    undeletable_paths: Vec<String>,
    pool: Option<PartPool>,
    written_bytes: u64,
    rng: Xoshiro256PlusPlus,
}

impl State {
    /// Returns the period in which the disk will serve the operation.
    fn enqueue_operation(&mut self) -> Range<Instant> {
        let now = Instant::now();
        let start_time = self.queue_end_time.map_or(now, |time| time.max(now));
        let end_time = start_time + self.faults.latency;
        self.queue_end_time = Some(end_time);
        start_time..end_time
    }

    fn inject_error(&mut self, share: f64, path: &str) -> io::Result<()> {
        if share > 0.0 && self.rng.random::<f64>() < share {
            return Err(io::Error::other(format!("injected I/O error on {path}")));
        }
        Ok(())
    }

    fn inject_read_error(&mut self, path: &str) -> io::Result<()> {
        let is_directory = !path.contains('/');
        if self.is_node_starting && (is_directory || path.starts_with("identity/")) {
            return Ok(());
        }
        self.inject_error(self.faults.read_error_share, path)
    }

    fn inject_write_error(&mut self, path: &str) -> io::Result<()> {
        self.inject_error(self.faults.write_error_share, path)
    }

    fn check_capacity(&self, added_bytes: u64) -> io::Result<()> {
        let count_used_bytes = || self.files.values().map(File::count_bytes).sum::<u64>();
        match self.faults.capacity_bytes {
            Some(capacity_bytes) if count_used_bytes() + added_bytes > capacity_bytes => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }

    fn set_entry(&mut self, path: &str, file: Option<File>) -> Option<File> {
        match file {
            Some(file) => self.files.insert(path.to_owned(), file),
            None => self.files.remove(path),
        }
    }

    fn set_unsynced_entry(&mut self, path: &str, file: Option<File>) {
        allocate_for(None, || {
            let previous = self.set_entry(path, file);
            self.unsyncable_paths.remove(path);
            self.durable_entries
                .entry(path.to_owned())
                .or_insert(previous);
        });
    }

    fn set_content(&mut self, path: &str, file: File) {
        match self.files.get_mut(path) {
            // Truncation destroys the old content, whether or not the directory is synced.
            Some(existing) => *existing = file,
            None => self.set_unsynced_entry(path, Some(file)),
        }
    }

    /// Stores `parts` as unsynced content, which a kill or a power loss during the write leaves.
    fn start_write(&mut self, path: &str, parts: &[Bytes]) -> io::Result<File> {
        // The copies belong to the disk, and not to the node's heap.
        allocate_for(None, || {
            // The first part, a header, differs between nodes. The others are often equal, and small
            // ones take less memory together.
            let (header, body) = parts.split_at(parts.len().min(1));
            let groups =
                body.chunk_by(|left, right| left.len().max(right.len()) < MIN_POOLED_PART_BYTES);
            let copy_group = |group: &[Bytes]| match (&self.pool, group) {
                (Some(pool), [part]) => pool.intern_part(part),
                (Some(pool), _) => pool.intern_part(&group.concat()),
                (None, _) => group.concat().into(),
            };
            let file = File {
                parts: std::iter::once(header)
                    .chain(groups)
                    .map(copy_group)
                    .collect(),
                ..File::default()
            };
            self.check_capacity(file.count_bytes())?;
            self.set_content(path, file.clone());
            Ok(file)
        })
    }

    /// Stores `content` as unsynced, like [`Self::start_write`].
    fn start_range_write(&mut self, path: &str, offset: usize, content: &[u8]) -> io::Result<()> {
        allocate_for(None, || {
            let mut file = self.files.get(path).cloned().unwrap_or(File {
                is_synced: true,
                ..File::default()
            });
            let end = (offset + content.len()) as u64;
            self.check_capacity(end.saturating_sub(file.count_bytes()))?;
            let copy = match &self.pool {
                Some(pool) => pool.intern_part(content),
                None => Bytes::copy_from_slice(content),
            };
            file.replace_range(offset, copy);
            (file.failed_ranges).retain(|range| *range != (offset, content.len()));
            file.unsynced_ranges.push((offset, content.len()));
            self.set_content(path, file);
            Ok(())
        })
    }

    fn list_files(&self, directory: &str) -> Vec<FileEntry> {
        // '0' is the character after '/'.
        let entries = self
            .files
            .range(format!("{directory}/")..format!("{directory}0"))
            .filter_map(|(path, file)| {
                let name = strip_directory(path, directory)?.to_owned();
                Some(FileEntry {
                    name,
                    size_bytes: file.count_bytes(),
                })
            });
        entries.collect()
    }

    fn get_file(&self, path: &str) -> io::Result<&File> {
        self.files
            .get(path)
            .ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

/// Clones share one disk. The inherent methods act from outside: at once, durably and infallibly.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

impl SimDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            files: BTreeMap::new(),
            durable_entries: BTreeMap::new(),
            unsyncable_paths: BTreeSet::new(),
            faults: DiskFaults::default(),
            read_faults: BTreeMap::new(),
            queue_end_time: None,
            is_node_starting: false,
            reported_size_bytes: None,
            fails_removals: false,
            undeletable_paths: Vec::new(),
            pool: None,
            written_bytes: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        })))
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.0.lock().faults = faults;
    }

    /// Sets or clears the fault of the paths that start with `prefix`.
    pub fn set_read_fault(&self, prefix: &str, fault: Option<ReadFault>) {
        let read_faults = &mut self.0.lock().read_faults;
        match fault {
            Some(fault) => read_faults.insert(prefix.to_owned(), fault),
            None => read_faults.remove(prefix),
        };
    }

    pub fn set_reported_size(&self, size_bytes: u64) {
        self.0.lock().reported_size_bytes = Some(size_bytes);
    }

    pub fn set_undeletable_paths(&self, paths: Vec<String>) {
        self.0.lock().undeletable_paths = paths;
    }

    pub fn set_removal_failure(&self, fails_removals: bool) {
        self.0.lock().fails_removals = fails_removals;
    }

    /// While set, listings and reads of the identity succeed: a box cannot start without them.
    pub fn set_node_starting(&self, is_starting: bool) {
        self.0.lock().is_node_starting = is_starting;
    }

    pub fn set_pool(&self, pool: PartPool) {
        self.0.lock().pool = Some(pool);
    }

    /// Reverts each unsynced directory entry with probability 1/2, and tears unsynced content,
    /// which includes that of a write in flight.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        state.queue_end_time = None;
        state.unsyncable_paths.clear();
        for (path, durable) in std::mem::take(&mut state.durable_entries) {
            if state.rng.random() {
                state.set_entry(&path, durable);
            }
        }
        for file in state.files.values_mut().filter(|file| !file.is_synced) {
            file.tear(&mut state.rng);
            file.is_synced = true;
        }
        for file in state.files.values_mut() {
            file.unsynced_ranges.append(&mut file.failed_ranges);
            for (offset, length) in std::mem::take(&mut file.unsynced_ranges) {
                let kept_bytes = state.rng.random_range(0..=length);
                file.replace_range(offset + kept_bytes, vec![0; length - kept_bytes].into());
            }
        }
    }

    /// The paths that start with `prefix`, in order.
    pub fn list_paths(&self, prefix: &str) -> Vec<String> {
        let state = self.0.lock();
        state
            .files
            .keys()
            .filter(|path| path.starts_with(prefix))
            .cloned()
            .collect()
    }

    /// The path and content of each file whose path starts with `prefix`, in order.
    pub fn copy_files(&self, prefix: &str) -> Vec<(String, Bytes)> {
        (self.0.lock().files.iter())
            .filter(|(path, _)| path.starts_with(prefix))
            .map(|(path, file)| (path.clone(), file.join_parts()))
            .collect()
    }

    /// The intact files under `prefix` after a power loss that reverts every unsynced entry.
    pub fn list_durable_files(&self, prefix: &str) -> Vec<Bytes> {
        let state = self.0.lock();
        let unchanged =
            (state.files.iter()).filter(|(path, _)| !state.durable_entries.contains_key(*path));
        let reverted =
            (state.durable_entries.iter()).filter_map(|(path, file)| Some((path, file.as_ref()?)));
        (unchanged.chain(reverted))
            .filter(|(path, file)| path.starts_with(prefix) && file.is_durable())
            .map(|(_, file)| file.join_parts())
            .collect()
    }

    pub fn get_file(&self, path: &str) -> Option<Bytes> {
        self.0.lock().files.get(path).map(File::join_parts)
    }

    pub fn set_file(&self, path: &str, content: Bytes) {
        let mut state = self.0.lock();
        state.durable_entries.remove(path);
        state.set_entry(
            path,
            Some(File {
                parts: [content].into(),
                is_synced: true,
                ..File::default()
            }),
        );
    }

    /// Deletes the files whose paths start with `prefix`.
    pub fn delete_files(&self, prefix: &str) {
        let mut state = self.0.lock();
        state.files.retain(|path, _| !path.starts_with(prefix));
        state
            .durable_entries
            .retain(|path, _| !path.starts_with(prefix));
    }

    /// The total size of all writes so far.
    pub fn get_written_bytes(&self) -> u64 {
        self.0.lock().written_bytes
    }

    async fn apply_read_fault(&self, path: &str) -> io::Result<()> {
        loop {
            let fault = (self.0.lock().read_faults.iter())
                .find_map(|(prefix, fault)| path.starts_with(prefix).then_some(*fault));
            match fault {
                None => return Ok(()),
                Some(ReadFault::Error) => return self.0.lock().inject_error(1.0, path),
                Some(ReadFault::Hang) => tokio::time::sleep(Duration::from_secs(1)).await,
            }
        }
    }

    async fn wait_for_latency(&self) {
        let period = self.0.lock().enqueue_operation();
        wait_until(period.end).await;
    }
}

/// Unlike `sleep_until`, does not yield if `time` has passed.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time).await;
    }
}

fn strip_directory<'a>(path: &'a str, directory: &str) -> Option<&'a str> {
    let (parent, name) = path.rsplit_once('/')?;
    (parent == directory).then_some(name)
}

#[async_trait]
impl Disk for SimDisk {
    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.wait_for_latency().await;
        self.apply_read_fault(path).await?;
        let state = &mut *self.0.lock();
        state.inject_read_error(path)?;
        state.get_file(path).map(File::join_parts)
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, sync: bool) -> io::Result<()> {
        let period = self.0.lock().enqueue_operation();
        wait_until(period.start).await;
        let mut file = self.0.lock().start_write(path, &parts)?;
        wait_until(period.end).await;
        let state = &mut *self.0.lock();
        let result = state.inject_write_error(path);
        file.is_synced = sync && result.is_ok();
        // Otherwise only the fsync failed, and the page cache has the whole content.
        if result.is_err() && (!sync || state.rng.random()) {
            allocate_for(None, || file.tear(&mut state.rng));
        }
        state.written_bytes += file.count_bytes();
        state.set_content(path, file);
        result
    }

    async fn read_range(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.wait_for_latency().await;
        self.apply_read_fault(path).await?;
        let state = &mut *self.0.lock();
        state.inject_read_error(path)?;
        let range = offset as usize..offset as usize + length;
        let content = Vec::from_iter(state.get_file(path)?.slice_parts(range)).concat();
        if content.len() < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(content.into())
    }

    async fn write_range(&self, path: &str, offset: u64, content: Bytes) -> io::Result<()> {
        let period = self.0.lock().enqueue_operation();
        wait_until(period.start).await;
        (self.0.lock()).start_range_write(path, offset as usize, &content)?;
        wait_until(period.end).await;
        let state = &mut *self.0.lock();
        let result = state.inject_write_error(path);
        state.written_bytes += content.len() as u64;
        if let Some(file) = state.files.get_mut(path) {
            let ranges = file
                .unsynced_ranges
                .drain(..)
                .filter(|(_, length)| *length > 0 && result.is_err());
            allocate_for(None, || file.failed_ranges.extend(ranges));
        }
        result
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        self.wait_for_latency().await;
        let mut state = self.0.lock();
        state.inject_write_error(source)?;
        let file = allocate_for(None, || state.get_file(source).cloned())?;
        state.set_unsynced_entry(source, None);
        state.set_unsynced_entry(destination, Some(file));
        Ok(())
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.wait_for_latency().await;
        let mut state = self.0.lock();
        state.inject_write_error(path)?;
        state.get_file(path)?;
        if state.fails_removals || state.undeletable_paths.iter().any(|other| other == path) {
            return Err(io::Error::other(format!("injected I/O error on {path}")));
        }
        state.set_unsynced_entry(path, None);
        Ok(())
    }

    async fn count_free_bytes(&self, _directory: &str) -> io::Result<Option<u64>> {
        let state = self.0.lock();
        let count_used_bytes = || state.files.values().map(File::count_bytes).sum();
        Ok((state.reported_size_bytes).map(|bytes| bytes.saturating_sub(count_used_bytes())))
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.wait_for_latency().await;
        let state = &mut *self.0.lock();
        let result = state.inject_write_error(directory);
        state.durable_entries.retain(|path, _| {
            if strip_directory(path, directory).is_none() {
                return true;
            }
            if result.is_err() {
                allocate_for(None, || state.unsyncable_paths.insert(path.clone()));
            }
            state.unsyncable_paths.contains(path)
        });
        result
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        self.wait_for_latency().await;
        self.apply_read_fault(directory).await?;
        let state = &mut *self.0.lock();
        state.inject_read_error(directory)?;
        Ok(state.list_files(directory))
    }
}

/// A [`SimDisk`] as an outside observer sees it: without latency or errors, and always synced.
pub struct ExternalDisk(pub SimDisk);

#[async_trait]
impl Disk for ExternalDisk {
    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.0.0.lock().get_file(path).map(File::join_parts)
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, _sync: bool) -> io::Result<()> {
        self.0.set_file(path, parts.concat().into());
        Ok(())
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        let content = self.read(source).await?;
        self.remove(source).await?;
        self.write(destination, [content].into(), true).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.0.lock();
        state.get_file(path)?;
        state.durable_entries.remove(path);
        state.set_entry(path, None);
        Ok(())
    }

    async fn sync_directory(&self, _directory: &str) -> io::Result<()> {
        Ok(())
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        Ok(self.0.0.lock().list_files(directory))
    }
}
