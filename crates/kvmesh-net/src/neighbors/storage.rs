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
/// A card whose reads fail at times also loses member records at a start, so the addresses matter.
const READ_ATTEMPT_COUNT: u32 = 6;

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
    let mut result = disk.read(path).await;
    for _ in 1..READ_ATTEMPT_COUNT {
        if matches!(&result, Err(error) if error.kind() != io::ErrorKind::NotFound) {
            result = disk.read(path).await;
        }
    }
    let bytes = result.ok()?;
    let (checksum, body) = bytes.split_first_chunk()?;
    decode(body).filter(|_| Digest::compute(body).0 == *checksum)
}

async fn write_file(disk: &dyn Disk, path: &str, value: &impl Serialize) -> io::Result<()> {
    let body = encode(value);
    let checksum = Digest::compute(&body).0.to_vec();
    commit_file(disk, path, vec![checksum.into(), body.into()]).await
}

#[test]
fn file_is_read_despite_occasional_errors() {
    kvmesh_sim::run_simulation(async {
        let disk = kvmesh_sim::SimDisk::new(1);
        write_file(&disk, ADDRESSES_PATH, &7_u8).await.unwrap();
        disk.set_faults(kvmesh_sim::DiskFaults {
            read_error_share: 0.2,
            ..Default::default()
        });
        for _ in 0..50 {
            assert_eq!(read_file(&disk, ADDRESSES_PATH).await, Some(7_u8));
        }
    });
}
