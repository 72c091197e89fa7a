//! Small files of soft state. A missing, damaged or newer file reads as the default.

use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use kvmesh_platform::{Platform, commit_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;

pub async fn load_state<T: DeserializeOwned + Default>(platform: &Platform, path: &str) -> T {
    let file = platform.disk.read(path).await.ok();
    file.and_then(|bytes| decode_state(&bytes))
        .unwrap_or_default()
}

pub fn encode_state(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [&[FORMAT_VERSION], &Digest::compute(&body).0[..], &body].concat()
}

pub async fn save_state(platform: &Platform, path: &str, encoded_state: Vec<u8>) {
    if let Err(error) = commit_file(&*platform.disk, path, vec![encoded_state.into()]).await {
        tracing::warn!("cannot save {path}: {error}");
    }
}

fn decode_state<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, body) = bytes.strip_prefix(&[FORMAT_VERSION])?.split_first_chunk()?;
    (Digest::compute(body).0 == *checksum).then(|| decode(body).ok())?
}
