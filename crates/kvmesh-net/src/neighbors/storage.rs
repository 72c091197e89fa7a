//! The files of this module. A missing or damaged one reads as empty, and discovery rebuilds it.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use kvmesh_core::digest::Digest;
use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, commit_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::messages::{decode, encode};
use super::state::SavedState;

const STATE_PATH: &str = "state/neighbors";
const ADDRESSES_PATH: &str = "state/neighbor-addresses";

#[derive(Clone, PartialEq)]
pub struct Files {
    pub state: SavedState,
    /// Of the neighbors. A power cut or a damaged segment can take a neighbor's membership record,
    /// and its summary must not wait for the download of the member list.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
}

impl Files {
    pub async fn load(disk: &dyn Disk) -> Self {
        let is_valid = |state: &SavedState| {
            (state.table.neighbors.iter()).all(|id| state.table.peers.contains_key(id))
        };
        let state = read_file(disk, STATE_PATH).await.filter(is_valid);
        Self {
            state: state.unwrap_or_default(),
            addresses: read_file(disk, ADDRESSES_PATH).await.unwrap_or_default(),
        }
    }

    /// Writes the files that differ from `new_files`.
    pub async fn update(&mut self, disk: &dyn Disk, new_files: Self) -> io::Result<()> {
        if self.addresses != new_files.addresses {
            write_file(disk, ADDRESSES_PATH, &new_files.addresses).await?;
            self.addresses = new_files.addresses;
        }
        if self.state != new_files.state {
            write_file(disk, STATE_PATH, &new_files.state).await?;
            self.state = new_files.state;
        }
        Ok(())
    }
}

async fn read_file<T: DeserializeOwned>(disk: &dyn Disk, path: &str) -> Option<T> {
    let bytes = disk.read(path).await.ok()?;
    let (checksum, body) = bytes.split_first_chunk()?;
    decode(body).filter(|_| Digest::compute(body).0 == *checksum)
}

async fn write_file(disk: &dyn Disk, path: &str, value: &impl Serialize) -> io::Result<()> {
    let body = encode(value);
    let checksum = Digest::compute(&body).0.to_vec();
    commit_file(disk, path, vec![checksum.into(), body.into()]).await
}
