//! The files of this module. A missing or damaged one reads as empty, and discovery rebuilds it.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use kvmesh_core::identity::NodeId;
use kvmesh_platform::{Disk, HeaderOrder, StateFile};

use super::state::SavedState;

const STATE_FILE: StateFile = StateFile {
    path: "state/neighbors",
    header_order: HeaderOrder::ChecksumFirst,
    // A card whose reads fail at times also loses member records at a start, so the addresses matter.
    max_read_count: 6,
};
const ADDRESSES_FILE: StateFile = StateFile {
    path: "state/neighbor-addresses",
    ..STATE_FILE
};

/// They hold nothing about the resident. No other box could tell a box who lists it as a neighbor.
pub const NEIGHBOR_PATHS: [&str; 2] = [STATE_FILE.path, ADDRESSES_FILE.path];

pub struct Files {
    pub state: SavedState,
    /// Of the neighbors. A power cut or a damaged segment can take a neighbor's membership record,
    /// and its summary must not wait for the download of the member list.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    /// The files may be intact, so only a newly discovered set may replace them.
    has_read_error: bool,
}

impl Files {
    pub async fn load(disk: &dyn Disk) -> Self {
        let is_valid = |state: &SavedState| {
            (state.table.neighbors.iter()).all(|id| state.table.peers.contains_key(id))
        };
        let state = STATE_FILE.try_load(disk).await;
        let addresses = ADDRESSES_FILE.try_load(disk).await;
        Self {
            has_read_error: state.is_err() || addresses.is_err(),
            state: state.ok().flatten().filter(is_valid).unwrap_or_default(),
            addresses: addresses.ok().flatten().unwrap_or_default(),
        }
    }

    /// Writes `addresses` if they differ, and `changed_state`.
    pub async fn update(
        &mut self,
        disk: &dyn Disk,
        addresses: BTreeMap<NodeId, SocketAddr>,
        changed_state: Option<SavedState>,
    ) -> io::Result<()> {
        self.has_read_error &= addresses.is_empty();
        if self.has_read_error {
            return Ok(());
        }
        if self.addresses != addresses {
            ADDRESSES_FILE.save(disk, &addresses).await?;
            self.addresses = addresses;
        }
        if let Some(state) = changed_state {
            STATE_FILE.save(disk, &state).await?;
            self.state = state;
        }
        Ok(())
    }
}

#[test]
fn file_is_read_despite_occasional_errors() {
    kvmesh_sim::run_simulation(async {
        let disk = kvmesh_sim::SimDisk::new(1);
        ADDRESSES_FILE.save(&disk, &7_u8).await.unwrap();
        disk.set_faults(kvmesh_sim::DiskFaults {
            read_error_share: 0.2,
            ..Default::default()
        });
        for _ in 0..50 {
            assert_eq!(ADDRESSES_FILE.try_load(&disk).await.unwrap(), Some(7_u8));
        }
    });
}
