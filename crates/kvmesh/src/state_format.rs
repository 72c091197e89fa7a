//! The state format of a box whose configuration names none.
//!
//! A new box codes its state. One that release 0.4.0 or earlier has served keeps `f16`, because
//! another format would discard its cache, and end its sharing with boxes that are not upgraded.

use std::path::Path;

use kvmesh_platform::os::OsDisk;
use kvmesh_platform::{Disk, commit_file};

use crate::config::StateFormat;
use crate::data_directory::Endpoint;

/// Holds a JSON string. `kvmesh reset` keeps it.
const PATH: &str = "defaults/state-format";

/// Chooses the format at the first call, which must precede the first server's start.
pub async fn load_default_state_format(data_directory: &Path) -> StateFormat {
    let disk = OsDisk::new(data_directory);
    if let Ok(content) = disk.read(PATH).await {
        match serde_json::from_slice(&content) {
            Ok(state_format) => return state_format,
            Err(_) => tracing::warn!("ignoring {PATH}, which is damaged or newer"),
        }
    }
    let blocks = disk.list(kvmesh_store::BLOCK_DIRECTORY).await;
    if Endpoint::load(data_directory).is_ok() || blocks.is_ok_and(|files| !files.is_empty()) {
        return StateFormat::F16;
    }
    let content = serde_json::json!(StateFormat::Coded).to_string();
    if let Err(error) = commit_file(&disk, PATH, vec![content.into()]).await {
        tracing::warn!("cannot write {PATH}, so the next start may use f16 state: {error}");
    }
    StateFormat::Coded
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENDPOINT: &str = include_str!("../tests/compatibility/0.3.0/standalone/endpoint.json");

    #[tokio::test]
    async fn only_a_directory_that_an_earlier_release_served_keeps_f16() {
        for (path, content) in [("endpoint.json", ENDPOINT), ("blocks/a.block", "")] {
            for expected in [StateFormat::Coded, StateFormat::F16] {
                let directory = tempfile::tempdir().unwrap();
                let directory = directory.path();
                std::fs::create_dir(directory.join("blocks")).unwrap();
                if expected == StateFormat::Coded {
                    assert_eq!(load_default_state_format(directory).await, expected);
                }
                std::fs::write(directory.join(path), content).unwrap();
                assert_eq!(load_default_state_format(directory).await, expected);
            }
        }
    }
}
