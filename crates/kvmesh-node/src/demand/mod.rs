//! Marked templates across the mesh: who holds them, how popular they are, and where copies go.

mod advertisements;
mod advertiser_share;
mod churn;
mod rendezvous;

mod replication;
mod texts;

use parking_lot::Mutex;

pub use rendezvous::{RendezvousTable, run_rendezvous_server};
pub use replication::run_replication;
pub use texts::run_text_server;

use advertisements::Advertisements;
use advertiser_share::AdvertiserBudgets;
use churn::ChurnMeter;
use replication::ReviewSchedule;

pub struct Demand {
    pub advertisements: Mutex<Advertisements>,
    pub rendezvous_table: Mutex<RendezvousTable>,
    advertiser_budgets: AdvertiserBudgets,
    churn: Mutex<ChurnMeter>,
    reviews: ReviewSchedule,
}

impl Demand {
    pub fn new(rendezvous_table: RendezvousTable) -> Self {
        Self {
            advertisements: Mutex::default(),
            rendezvous_table: Mutex::new(rendezvous_table),
            advertiser_budgets: AdvertiserBudgets::default(),
            churn: Mutex::default(),
            reviews: ReviewSchedule::default(),
        }
    }
}
