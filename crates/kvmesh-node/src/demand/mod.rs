//! Templates across the mesh: who holds them, how popular they are, and where copies go.

mod advertisements;
mod member_share;
mod pacing;
mod planner;
mod rendezvous;
mod texts;

use std::collections::BTreeSet;

use kvmesh_core::budget::Budget;
use kvmesh_core::template::TemplateVersion;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use planner::run_planner;
pub use rendezvous::{RendezvousTable, run_rendezvous_server};
pub use texts::run_text_server;

use advertisements::Advertisements;
use member_share::MemberBudgets;
use texts::PushedChunks;

#[derive(Default)]
pub struct Demand {
    pub advertisements: Mutex<Advertisements>,
    pub rendezvous_table: Mutex<RendezvousTable>,
    member_budgets: MemberBudgets,
    packet_budget: Mutex<Budget>,
    pushed_chunks: Mutex<PushedChunks>,
    /// Advertised since the planner last looked.
    changed_versions: Mutex<BTreeSet<TemplateVersion>>,
    advertisement_arrived: Notify,
}

impl Demand {
    pub fn new(rendezvous_table: RendezvousTable) -> Self {
        Self {
            rendezvous_table: Mutex::new(rendezvous_table),
            ..Self::default()
        }
    }
}
