//! The `rollout` record: the operator has every node obtain one generated file.

use kvmesh_core::file::FileId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RolloutEvent {
    pub(super) at_s: f64,
    /// The operator's command runs through this node, and gives it the file.
    pub node: usize,
    /// In units of 10^6 bytes.
    pub size_mb: f64,
    pub airtime_percent: Option<u8>,
    /// If set, each node restarts with another model in its turn, which takes this long.
    pub load_time_s: Option<f64>,
}

impl RolloutEvent {
    pub fn get_id(&self) -> u64 {
        self.at_s.to_bits()
    }

    /// Incompressible, and different for each ID.
    pub fn generate_content(&self) -> Vec<u8> {
        let mut content = vec![0; (self.size_mb * 1e6) as usize];
        Xoshiro256PlusPlus::seed_from_u64(self.get_id()).fill(&mut content[..]);
        content
    }

    pub fn compute_file_id(&self) -> FileId {
        FileId::compute(&self.generate_content()[..]).expect("a slice is readable")
    }
}
