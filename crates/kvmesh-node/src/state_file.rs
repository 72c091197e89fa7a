//! Small files of soft state. A missing, damaged or newer file reads as the default.

use kvmesh_core::codec::{decode, decode_versioned, encode, encode_versioned};
use kvmesh_core::digest::Digest;
use kvmesh_platform::{Platform, commit_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;
/// The format version and the checksum of the body.
const HEADER_BYTES: usize = 1 + size_of::<Digest>();

pub async fn load_state<T: DeserializeOwned + Default>(platform: &Platform, path: &str) -> T {
    let file = platform.disk.read(path).await.ok();
    file.and_then(|bytes| decode_state(&bytes))
        .unwrap_or_default()
}

pub fn encode_state(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [
        encode_versioned(FORMAT_VERSION, &Digest::compute(&body)),
        body,
    ]
    .concat()
}

pub async fn save_state(platform: &Platform, path: &str, encoded_state: Vec<u8>) {
    if let Err(error) = commit_file(&*platform.disk, path, vec![encoded_state.into()]).await {
        tracing::warn!("cannot save {path}: {error}");
    }
}

fn decode_state<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (header, body) = bytes.split_at_checked(HEADER_BYTES)?;
    let checksum: Digest = decode_versioned(FORMAT_VERSION, header).ok()?;
    (Digest::compute(body) == checksum).then(|| decode(body).ok())?
}

#[test]
fn layout_is_version_checksum_and_body() {
    let mut file = [&[1], &Digest::compute(&[7]).0[..], &[7]].concat();
    assert_eq!(encode_state(&7u8), file);
    assert_eq!(decode_state(&file), Some(7u8));
    file[HEADER_BYTES] = 8;
    assert_eq!(decode_state::<u8>(&file), None);
}
