//! Small checksummed files of soft state. A missing, damaged or newer file reads as `None`.

use std::io;

use bytes::Bytes;
use futures::future::BoxFuture;
use kvmesh_core::codec::{decode, encode};
use kvmesh_core::digest::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Disk, commit_file, read_optional_file};

const FORMAT_VERSION: &[u8] = &[1];

/// Both orders are released. Each file keeps its own, so that a box can return to an older release.
#[derive(Clone, Copy)]
pub enum HeaderOrder {
    /// The checksum covers the body.
    VersionFirst,
    /// The checksum covers the format version and the body.
    ChecksumFirst,
}

impl HeaderOrder {
    /// Returns the bytes before the checksum, and those between the checksum and the body.
    fn get_prefixes(self) -> (&'static [u8], &'static [u8]) {
        match self {
            Self::VersionFirst => (FORMAT_VERSION, &[]),
            Self::ChecksumFirst => (&[], FORMAT_VERSION),
        }
    }

    fn encode_file(self, value: &impl Serialize) -> Vec<u8> {
        let (file_prefix, body_prefix) = self.get_prefixes();
        let content = [body_prefix, &encode(value)].concat();
        [file_prefix, &Digest::compute(&content).0, &content].concat()
    }

    fn decode_file<T: DeserializeOwned>(self, bytes: &[u8]) -> Option<T> {
        let (file_prefix, body_prefix) = self.get_prefixes();
        let (checksum, content) = bytes.strip_prefix(file_prefix)?.split_first_chunk()?;
        let body = content.strip_prefix(body_prefix)?;
        (Digest::compute(content).0 == *checksum).then(|| decode(body).ok())?
    }
}

pub struct StateFile<'path> {
    pub path: &'path str,
    pub header_order: HeaderOrder,
    /// The reads of one load, while they fail with another error than a missing file.
    pub max_read_count: u32,
}

impl StateFile<'_> {
    /// Fails if the file may exist but is unreadable.
    pub async fn try_load<T: DeserializeOwned>(&self, disk: &dyn Disk) -> io::Result<Option<T>> {
        let content = self.read_content(disk).await?;
        Ok(content.and_then(|content| self.decode_content(&content)))
    }

    pub fn decode_content<T: DeserializeOwned>(&self, content: &[u8]) -> Option<T> {
        let value = self.header_order.decode_file(content);
        if value.is_none() {
            tracing::warn!("ignoring {}, which is damaged or newer", self.path);
        }
        value
    }

    pub fn encode_content(&self, value: &impl Serialize) -> Vec<u8> {
        self.header_order.encode_file(value)
    }

    /// Returns `None` if the file is missing.
    pub async fn read_content(&self, disk: &dyn Disk) -> io::Result<Option<Bytes>> {
        let mut read_count = 0;
        loop {
            read_count += 1;
            let result = read_optional_file(disk, self.path).await;
            if result.is_ok() || read_count >= self.max_read_count {
                return result;
            }
        }
    }

    /// Encodes `value` before it returns, so that the caller can release its locks before it awaits.
    pub fn save<'a>(
        &self,
        disk: &'a dyn Disk,
        value: &impl Serialize,
    ) -> BoxFuture<'a, io::Result<()>> {
        let content = self.encode_content(value);
        let path = self.path.to_owned();
        Box::pin(async move { commit_file(disk, &path, vec![content.into()]).await })
    }
}

#[test]
fn released_layouts_are_unchanged_and_reject_damage() {
    let (body_checksum, versioned_checksum) = (Digest::compute(&[7]), Digest::compute(&[1, 7]));
    let version_first = [&[1], &body_checksum.0[..], &[7]].concat();
    let checksum_first = [&versioned_checksum.0[..], &[1, 7]].concat();
    for (order, file) in [
        (HeaderOrder::VersionFirst, version_first),
        (HeaderOrder::ChecksumFirst, checksum_first),
    ] {
        assert_eq!(order.encode_file(&7_u8), file);
        assert_eq!(order.decode_file(&file), Some(7_u8));
        for index in 0..file.len() {
            let mut damaged_file = file.clone();
            damaged_file[index] ^= 2;
            assert_eq!(order.decode_file::<u8>(&damaged_file), None);
            assert_eq!(order.decode_file::<u8>(&file[..index]), None);
        }
    }
}
