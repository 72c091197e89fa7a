//! Distinguishes a damaged model or calibration from a replaced one. Either changes the fingerprint,
//! which discards the cache and changes answers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use kvmesh_core::digest::Digest;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};
use serde::{Deserialize, Serialize};

use crate::config::Config;

const RECORD_FILE: StateFile = StateFile {
    path: "checksums/model-files",
    header_order: HeaderOrder::ChecksumFirst,
    max_read_count: 3,
};

const SEGMENT_COUNT: u64 = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FileRecord {
    size_bytes: u64,
    /// Seconds and nanoseconds. It is only compared with itself, so the clock need not be right.
    modification_time: (i64, i64),
    /// Of `SEGMENT_COUNT` equal parts.
    digests: Vec<Digest>,
    is_valid_calibration: bool,
}

impl FileRecord {
    fn inspect_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let segment_bytes = metadata.len().div_ceil(SEGMENT_COUNT);
        Ok(Self {
            size_bytes: metadata.len(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
            digests: (0..SEGMENT_COUNT)
                .map(|_| Digest::compute_from_reader((&file).take(segment_bytes)))
                .collect::<io::Result<_>>()?,
            is_valid_calibration: path.extension() == Some("calibration".as_ref())
                && kvmesh_codec::Codec::parse(&std::fs::read(path)?.into()).is_ok(),
        })
    }

    /// Returns 0 if the sizes differ.
    fn count_changed_segments(&self, earlier: &Self) -> usize {
        (self.digests.iter().zip(&earlier.digests))
            .filter(|(left, right)| self.size_bytes == earlier.size_bytes && left != right)
            .count()
    }
}

/// Fails if a file's content has changed since the last call although nothing wrote to it, or if a
/// calibration has changed in one place only or has become invalid.
pub async fn verify_model_files(config: &Config, disk: &dyn Disk) -> anyhow::Result<()> {
    let (None, Some(model_path)) = (&config.lab.stand_in, &config.model.path) else {
        return Ok(());
    };
    let paths = super::list_input_files(&std::path::absolute(model_path)?, config);
    let mut saved_records: BTreeMap<String, FileRecord> = match RECORD_FILE.try_load(disk).await {
        Ok(records) => records.unwrap_or_default(),
        Err(error) => {
            tracing::warn!("cannot check the model file for damage: {error}");
            return Ok(());
        }
    };
    let mut records = BTreeMap::new();
    for path in paths {
        let name = path.display().to_string();
        let record = match FileRecord::inspect_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => result.with_context(|| format!("cannot read the model file {name}"))?,
        };
        let is_repaired =
            |saved: &FileRecord| record.is_valid_calibration && !saved.is_valid_calibration;
        if let Some(saved) = saved_records.get(&name).filter(|saved| !is_repaired(saved)) {
            ensure!(
                record.is_valid_calibration || !saved.is_valid_calibration,
                "{name} is damaged or incomplete; copy it again"
            );
            let changed_count = record.count_changed_segments(saved);
            // A new calibration differs throughout, but a tool may edit a model's metadata in place.
            let may_be_bad_copy = changed_count == 1 && name.ends_with(".calibration");
            // Two equal copies show that the earlier file was the bad one.
            let refused_name = format!("{name} (refused)");
            let is_confirmed = saved_records.get(&refused_name).is_some_and(|refused| {
                refused.digests == record.digests
                    && refused.modification_time != record.modification_time
            });
            let is_replaced = record.modification_time != saved.modification_time
                && (is_confirmed || !may_be_bad_copy);
            if changed_count > 0 && !is_replaced {
                saved_records.insert(refused_name, record);
                save_records(disk, &saved_records).await;
                bail!(
                    "{name} seems damaged: it has the size of the last start, but other content; \
                     copy it again with plain `cp`, which gives it a new modification time, \
                     or delete {} if you know that it is intact",
                    config.data_directory.join(RECORD_FILE.path).display()
                );
            }
        }
        records.insert(name, record);
    }
    if !records.is_empty() && records != saved_records {
        save_records(disk, &records).await;
    }
    Ok(())
}

async fn save_records(disk: &dyn Disk, records: &BTreeMap<String, FileRecord>) {
    if let Err(error) = RECORD_FILE.save(disk, records).await {
        tracing::warn!("cannot save {}: {error}", RECORD_FILE.path);
    }
}

#[cfg(test)]
#[tokio::test]
async fn changed_content_is_refused_unless_the_file_was_written() {
    use std::time::{Duration, UNIX_EPOCH};

    for name in ["model.gguf", "model.gguf.calibration"] {
        let directory = tempfile::tempdir().unwrap();
        let disk = kvmesh_platform::os::OsDisk::new(directory.path());
        let mut config = Config::default();
        config.model.path = Some(directory.path().join("model.gguf"));
        for (content, time_s, is_accepted) in [
            ("first", 1, true),
            ("firsu", 1, false),
            ("first", 1, true),
            ("other", 2, true),
            ("first", 2, false),
            ("othes", 3, name == "model.gguf"),
            ("othes", 3, name == "model.gguf"),
            ("othes", 4, true),
        ] {
            let path = directory.path().join(name);
            std::fs::write(&path, content).unwrap();
            let time = UNIX_EPOCH + Duration::from_secs(time_s);
            File::open(path).unwrap().set_modified(time).unwrap();
            let result = verify_model_files(&config, &disk).await;
            assert_eq!(result.is_ok(), is_accepted, "{name}: {content} {time_s}");
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn damage_in_a_later_file_of_a_split_model_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let disk = kvmesh_platform::os::OsDisk::new(directory.path());
    let first_path = directory.path().join("model-00001-of-00002.gguf");
    let second_path = directory.path().join("model-00002-of-00002.gguf");
    // GGUF version 3, no tensors, and one key of type u16.
    let counts = [0_u64, 1, "split.count".len() as u64].map(u64::to_le_bytes);
    let header = [
        b"GGUF\x03\0\0\0",
        counts.as_flattened(),
        b"split.count\x02\0\0\0\x02\0",
    ];
    std::fs::write(&first_path, header.concat()).unwrap();
    let mut config = Config::default();
    config.model.path = Some(first_path);
    let mut results = Vec::new();
    for content in ["first", "firsu"] {
        std::fs::write(&second_path, content).unwrap();
        let file = File::open(&second_path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        results.push(verify_model_files(&config, &disk).await);
    }
    assert!(results[0].is_ok());
    let error = results[1].as_ref().unwrap_err().to_string();
    assert!(
        error.contains("00002-of-00002.gguf seems damaged"),
        "{error}"
    );
}

#[cfg(test)]
const CONTENT: &[u8] = include_bytes!(
    "../../../kvmesh-llama/calibrations/SmolLM2-135M-Instruct-Q8_0.gguf.calibration"
);

#[cfg(test)]
#[tokio::test]
async fn truncated_calibration_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let disk = kvmesh_platform::os::OsDisk::new(directory.path());
    let mut config = Config::default();
    config.model.path = Some(directory.path().join("model.gguf"));
    for size_bytes in [CONTENT.len(), CONTENT.len() - 4096, 0, CONTENT.len()] {
        let path = directory.path().join("model.gguf.calibration");
        std::fs::write(path, &CONTENT[..size_bytes]).unwrap();
        let result = verify_model_files(&config, &disk).await;
        assert_eq!(result.is_ok(), size_bytes == CONTENT.len());
    }
}

#[cfg(test)]
#[tokio::test]
async fn repair_of_an_invalid_calibration_is_accepted() {
    let directory = tempfile::tempdir().unwrap();
    let disk = kvmesh_platform::os::OsDisk::new(directory.path());
    let mut config = Config::default();
    config.model.path = Some(directory.path().join("model.gguf"));
    let mut damaged_content = CONTENT.to_vec();
    damaged_content[..4096].fill(0);
    let path = directory.path().join("model.gguf.calibration");
    for content in [&damaged_content, CONTENT] {
        std::fs::write(&path, content).unwrap();
        // As after `cp --preserve`.
        File::open(&path)
            .unwrap()
            .set_modified(std::time::UNIX_EPOCH)
            .unwrap();
        verify_model_files(&config, &disk).await.unwrap();
    }
}
