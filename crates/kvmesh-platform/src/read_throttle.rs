//! Slows a disk's reads down to a box's flash, for the lab.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Disk, DiskScheduler, FileEntry, Platform};

impl Platform {
    /// Makes the disk serve one read at a time at `bytes_per_s`, without a page cache.
    /// `count_padding_bytes` returns the bytes that a path is charged beyond its file's size.
    pub fn throttle_reads(
        &mut self,
        bytes_per_s: f64,
        count_padding_bytes: impl Fn(&str) -> usize + Send + Sync + 'static,
    ) {
        let device = Arc::new(ThrottledDisk {
            device: self.disk.device.clone(),
            bytes_per_s,
            count_padding_bytes,
            last_read_end: Mutex::new(Instant::now()),
        });
        self.disk = Arc::new(DiskScheduler::new(device, self.spawner.clone()));
    }
}

struct ThrottledDisk<F> {
    device: Arc<dyn Disk>,
    bytes_per_s: f64,
    count_padding_bytes: F,
    last_read_end: Mutex<Instant>,
}

impl<F> ThrottledDisk<F> {
    async fn delay_read(&self, request_time: Instant, size_bytes: usize) {
        let duration = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_s);
        let end_time = {
            let mut last_read_end = self.last_read_end.lock();
            *last_read_end = request_time.max(*last_read_end) + duration;
            *last_read_end
        };
        sleep_until(end_time).await;
    }
}

#[async_trait]
impl<F: Fn(&str) -> usize + Send + Sync> Disk for ThrottledDisk<F> {
    async fn read(&self, path: &str) -> io::Result<Bytes> {
        let request_time = Instant::now();
        let content = self.device.read(path).await?;
        let size_bytes = content.len() + (self.count_padding_bytes)(path);
        self.delay_read(request_time, size_bytes).await;
        Ok(content)
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, sync: bool) -> io::Result<()> {
        self.device.write(path, parts, sync).await
    }

    async fn read_range(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        let request_time = Instant::now();
        let content = self.device.read_range(path, offset, length).await?;
        self.delay_read(request_time, length).await;
        Ok(content)
    }

    async fn write_range(&self, path: &str, offset: u64, content: Bytes) -> io::Result<()> {
        self.device.write_range(path, offset, content).await
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        self.device.rename(source, destination).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.device.remove(path).await
    }

    async fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.device.sync_directory(directory).await
    }

    async fn count_free_bytes(&self, directory: &str) -> io::Result<Option<u64>> {
        self.device.count_free_bytes(directory).await
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        self.device.list(directory).await
    }
}
