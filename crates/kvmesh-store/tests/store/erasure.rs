//! What a crash or an error at any disk operation leaves in free sectors.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use kvmesh_platform::os::OsDisk;
use kvmesh_platform::{Disk, DiskScheduler, FileEntry};
use kvmesh_sim::run_simulation;
use kvmesh_store::format::{MAGIC, encode_block_file};
use kvmesh_store::{BLOCK_DIRECTORY, ENCRYPTED_MAGIC, Store};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::{CONFIG, Host, concatenate_slices, create_block, get_path};

const KEY_PATH: &str = "keys/private-state";

/// Keeps every file open, so that its content outlives its name, as on a card.
struct RecordingDisk {
    directory: TempDir,
    device: OsDisk,
    files: Mutex<Vec<File>>,
    operation_count: AtomicUsize,
    failing_operations: Mutex<Range<usize>>,
}

impl RecordingDisk {
    fn new() -> Arc<Self> {
        let directory = TempDir::new().unwrap();
        Arc::new(Self {
            device: OsDisk::new(directory.path()),
            directory,
            files: Mutex::default(),
            operation_count: AtomicUsize::new(0),
            failing_operations: Mutex::new(0..0),
        })
    }

    fn start_operation(&self) -> io::Result<&OsDisk> {
        let index = self.operation_count.fetch_add(1, Ordering::Relaxed);
        if self.failing_operations.lock().contains(&index) {
            return Err(io::Error::other(format!("operation {index} fails")));
        }
        Ok(&self.device)
    }

    /// Kills the previous process. Operations are counted from this start.
    async fn open_store(self: &Arc<Self>, host: &Host, failing_operations: Range<usize>) -> Store {
        host.network.kill_node(0);
        self.operation_count.store(0, Ordering::Relaxed);
        *self.failing_operations.lock() = failing_operations;
        let mut platform = host.network.start_node(0);
        platform.disk = Arc::new(DiskScheduler::new(self.clone(), platform.spawner.clone()));
        let store = Store::open(&platform, CONFIG).await;
        store.wait_until_verified().await;
        store
    }

    fn read_freed_files(&self) -> Vec<Vec<u8>> {
        let files = std::mem::take(&mut *self.files.lock());
        (files.into_iter())
            .filter(|file| file.metadata().unwrap().nlink() == 0)
            .map(|mut file| {
                let mut content = Vec::new();
                file.read_to_end(&mut content).unwrap();
                content
            })
            .collect()
    }
}

#[async_trait]
impl Disk for RecordingDisk {
    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.start_operation()?.read(path).await
    }

    async fn write(&self, path: &str, parts: Vec<Bytes>, _sync: bool) -> io::Result<()> {
        let (device, full_path) = (self.start_operation()?, self.directory.path().join(path));
        // Truncation frees the sectors, as a removal does.
        let _ = fs::remove_file(&full_path);
        device.write(path, parts, false).await?;
        self.files.lock().push(File::open(full_path)?);
        // The file's sync.
        self.start_operation().map(drop)
    }

    async fn rename(&self, source: &str, destination: &str) -> io::Result<()> {
        self.start_operation()?.rename(source, destination).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.start_operation()?.remove(path).await
    }

    async fn sync_directory(&self, _directory: &str) -> io::Result<()> {
        self.start_operation().map(drop)
    }

    async fn list(&self, directory: &str) -> io::Result<Vec<FileEntry>> {
        self.start_operation()?.list(directory).await
    }

    async fn overwrite_file(&self, path: &str) -> io::Result<()> {
        self.start_operation()?.overwrite_file(path).await
    }
}

/// Runs `trial` with an error at each disk operation, and with a crash before each. `trial` returns
/// the number of operations that its faulty process attempted.
fn run_with_each_fault(trial: impl AsyncFn(Range<usize>) -> usize) {
    for index in 0.. {
        println!("the first failing operation is {index}");
        run_simulation(trial(index..usize::MAX));
        if run_simulation(trial(index..index + 1)) <= index {
            return;
        }
    }
}

#[test]
fn interrupted_migration_frees_no_plaintext_and_loses_no_block() {
    run_with_each_fault(async |failing_operations| {
        let (host, disk) = (Host::new(1), RecordingDisk::new());
        let [kept, resaved, evicted, incomplete] = [1, 3, 5, 7].map(create_block);
        for (block, suffix) in [
            (&kept, ""),
            (&resaved, ""),
            (&evicted, ""),
            (&incomplete, ".tmp"),
        ] {
            let path = get_path(block) + suffix;
            (disk.write(&path, encode_block_file(block), true).await).unwrap();
        }
        let store = disk.open_store(&host, failing_operations).await;
        let _ = store.save(&resaved).await;
        let _ = store.save(&incomplete).await;
        store.remove(&evicted.id().key).await;
        let operation_count = disk.operation_count.load(Ordering::Relaxed);

        let store = disk.open_store(&host, 0..0).await;
        for expected in [kept, resaved] {
            let actual = store.read(&expected.id().key).await.unwrap();
            assert_eq!(concatenate_slices(&actual), concatenate_slices(&expected));
        }
        for file in disk.list(BLOCK_DIRECTORY).await.unwrap() {
            let content = disk.read(&format!("{BLOCK_DIRECTORY}/{}", file.name)).await;
            assert!(content.unwrap().starts_with(&ENCRYPTED_MAGIC), "{file:?}");
            assert!(file.name.ends_with(".block"), "{file:?}");
        }
        let has_plaintext =
            (disk.read_freed_files().iter()).any(|content| content.starts_with(&MAGIC));
        assert!(!has_plaintext);
        operation_count
    });
}

#[test]
fn interrupted_start_neither_frees_nor_loses_a_used_key() {
    for has_key in [false, true] {
        run_with_each_fault(async |failing_operations| {
            let (host, disk) = (Host::new(1), RecordingDisk::new());
            let mut ciphertexts = Vec::new();
            if has_key {
                let store = disk.open_store(&host, 0..0).await;
                ciphertexts.push(store.encrypt(b"text").await.unwrap());
            }
            let store = disk.open_store(&host, failing_operations).await;
            for _ in 0..2 {
                ciphertexts.extend(store.encrypt(b"text").await);
            }
            let operation_count = disk.operation_count.load(Ordering::Relaxed);

            let store = disk.open_store(&host, 0..0).await;
            ciphertexts.push(store.encrypt(b"text").await.unwrap());
            for parts in ciphertexts {
                assert_eq!(store.decrypt(&parts.concat()).await.unwrap(), b"text");
            }
            let key_content = disk.read(KEY_PATH).await.unwrap().to_vec();
            assert!(!disk.read_freed_files().contains(&key_content));
            operation_count
        });
    }
}

#[test]
fn damaged_key_file_is_overwritten_before_its_replacement() {
    run_simulation(async {
        let (host, disk) = (Host::new(1), RecordingDisk::new());
        (disk.write(KEY_PATH, vec![vec![7; 97].into()], true).await).unwrap();
        let store = disk.open_store(&host, 0..0).await;
        store.encrypt(b"text").await.unwrap();
        assert_eq!(disk.read_freed_files(), [[0; 97]]);
    });
}
