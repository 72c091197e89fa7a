//! The state format of a box whose configuration names none.
//!
//! A new box codes its state. One that release 0.4.0 or earlier has served keeps `f16`, because
//! its operator may have set that format on newer boxes, so that they share with it.

use std::path::Path;

use kvmesh_platform::os::open_disk;
use kvmesh_platform::{Disk, commit_file, read_optional_file};

use crate::config::StateFormat;
use crate::data_directory::{ENDPOINT_FILE_NAME, Endpoint};

const DIRECTORY: &str = "defaults";
/// Exists only on a box that codes its state, so its content, a JSON string, matters only to earlier
/// releases. `kvmesh reset` keeps it.
const PATH: &str = "defaults/state-format";

/// Chooses the format at the first call, which must precede the first server's start. Returns `None`
/// while read errors hide it.
pub async fn load_default_state_format(data_directory: &Path) -> Option<StateFormat> {
    let disk = open_disk(data_directory);
    let expected_content = serde_json::json!(StateFormat::Coded).to_string();
    let is_missing = match read_optional_file(&disk, PATH).await {
        Ok(Some(content)) if content == expected_content => return Some(StateFormat::Coded),
        Ok(Some(_)) => {
            tracing::warn!("replacing {PATH}, which is damaged");
            false
        }
        Ok(None) => true,
        Err(_) if (disk.list(DIRECTORY).await).is_ok_and(|files| files.is_empty()) => true,
        Err(error) => {
            tracing::warn!("cannot read {PATH}: {error}");
            return read_previous_format(&disk).await.flatten();
        }
    };
    if is_missing && has_kept_f16(&disk).await {
        return Some(StateFormat::F16);
    }
    if let Err(error) = commit_file(&disk, PATH, vec![expected_content.into()]).await {
        tracing::warn!("cannot write {PATH}: {error}");
    }
    Some(StateFormat::Coded)
}

async fn has_kept_f16(disk: &dyn Disk) -> bool {
    match read_previous_format(disk).await {
        Some(format) => format != Some(StateFormat::Coded),
        None => {
            (disk.list(kvmesh_store::BLOCK_DIRECTORY).await).is_ok_and(|files| !files.is_empty())
        }
    }
}

/// Returns `None` if no server has run, and `Some(None)` if its default format is unknown.
async fn read_previous_format(disk: &dyn Disk) -> Option<Option<StateFormat>> {
    let content = read_optional_file(disk, ENDPOINT_FILE_NAME)
        .await
        .transpose()?;
    let endpoint = serde_json::from_slice::<Endpoint>(&content.unwrap_or_default());
    Some(
        endpoint
            .ok()
            .and_then(|endpoint| endpoint.default_state_format),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENDPOINT: &str = include_str!("../tests/compatibility/0.3.0/standalone/endpoint.json");

    #[tokio::test]
    async fn damaged_or_unreadable_file_keeps_the_coded_format() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(PATH));
        load_default_state_format(directory).await;
        std::fs::write(directory.join("endpoint.json"), ENDPOINT).unwrap();
        std::fs::write(&path, "\"cnded\"").unwrap();
        assert_eq!(
            load_default_state_format(directory).await,
            Some(StateFormat::Coded)
        );
        assert_eq!(std::fs::read(&path).unwrap(), b"\"coded\"");
        // A file beyond the disk's size limit fails every read.
        std::fs::File::create(&path)
            .unwrap()
            .set_len(1 << 30)
            .unwrap();
        let format = load_default_state_format(directory).await;
        assert_eq!(
            (format, format.unwrap_or_default()),
            (None, StateFormat::Coded)
        );
    }

    #[tokio::test]
    async fn only_a_directory_that_an_earlier_release_served_keeps_f16() {
        for (path, content) in [("endpoint.json", ENDPOINT), ("blocks/a.block", "")] {
            for expected in [StateFormat::Coded, StateFormat::F16] {
                let directory = tempfile::tempdir().unwrap();
                let directory = directory.path();
                std::fs::create_dir(directory.join("blocks")).unwrap();
                if expected == StateFormat::Coded {
                    assert_eq!(load_default_state_format(directory).await, Some(expected));
                }
                std::fs::write(directory.join(path), content).unwrap();
                assert_eq!(load_default_state_format(directory).await, Some(expected));
            }
        }
    }
}
