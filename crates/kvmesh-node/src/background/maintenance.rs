//! Expires the node's soft state, and keeps it across restarts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use derive_new::new;
use kvmesh_platform::{HeaderOrder, StateFile, retry_until_success};
use kvmesh_store::Store;
use rand::RngExt;

use crate::background::budgets::{BackgroundBudgets, Spending};
use crate::background::scrubber::scrub_blocks;
use crate::cache::BlockCache;
use crate::cache::usage::UsageTable;
use crate::demand::advertiser::Advertiser;
use crate::demand::advertiser::table::RendezvousTable;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::environment::Environment;
use crate::placement::eviction::Evictor;
use crate::placement::pinning::Pinner;
use crate::templates::TemplateRegistry;
use crate::trust::Trust;
use crate::trust::certification::Certifier;

const STATE_FILE: StateFile = StateFile {
    path: "state/node",
    header_order: HeaderOrder::VersionFirst,
    max_read_count: 1,
};
/// A crash loses at most this much of the usage statistics, and none of the blocks.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1800);
/// Between the saves that a newly popular block or the spending of a budget requests.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps requests to verifiers out of the first minutes after a power cut.
const START_DELAY_RANGE_S: std::ops::Range<u64> = 120..600;

/// The uptime in seconds, and the tables that refer to it.
type SavedState = (f64, UsageTable, Spending, RendezvousTable);

pub async fn load_node_state(store: &Store) -> SavedState {
    let (state, spending) =
        tokio::join!(biased; read_node_state(store), Spending::load(store.disk()));
    let mut state = state.unwrap_or_else(|_| {
        let mut state = SavedState::default();
        (state.1.lacks_saved_entries, state.2.is_incomplete) = (true, true);
        state
    });
    // The statistics have a coarser copy, which is newer after a failed save or a downgrade.
    if let Ok(Some((uptime_s, spending))) = spending
        && !state.2.is_newer_than(&spending, uptime_s)
    {
        (state.0, state.2) = (state.0.max(uptime_s), spending);
    }
    state
}

async fn read_node_state(store: &Store) -> io::Result<SavedState> {
    let is_valid = |(uptime_s, usage, ..): &SavedState| {
        Duration::try_from_secs_f64(*uptime_s).is_ok() && usage.is_consistent()
    };
    let state = store.load_private_state(&STATE_FILE).await?;
    Ok(state.filter(is_valid).unwrap_or_default())
}

#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub struct Maintenance {
    env: Arc<Environment>,
    templates: Arc<TemplateRegistry>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    budgets: Arc<BackgroundBudgets>,
    advertiser: Arc<Advertiser>,
    rendezvous: Arc<RendezvousClient>,
    certifier: Arc<Certifier>,
    pinner: Arc<Pinner>,
    evictor: Arc<Evictor>,
}

impl Maintenance {
    /// Before a stop. Newer statistics would otherwise replace the hourly spending with their sum.
    pub async fn flush_state(&self) {
        self.budgets.save_spending().await;
        self.save_node_state().await;
    }

    pub async fn save_node_state(&self) {
        let _writer = self.env.lock_state_files().await;
        self.trust.save_blocklist().await;
        if self.merge_unread_state().await.is_err() {
            return;
        }
        let save = self.env.store.save_private_state(
            &STATE_FILE,
            &(
                self.env.get_uptime_s(),
                &*self.cache.lock_usage(),
                self.budgets.get_spending(),
                &*self.advertiser.lock_table(),
            ),
        );
        if let Err(error) = save.await {
            tracing::warn!("cannot save {}: {error}", STATE_FILE.path);
        }
    }

    /// Adds the usage and spending of a file that was unreadable at the start. Its rendezvous table
    /// refers to a clock that this process did not continue.
    async fn merge_unread_state(&self) -> io::Result<()> {
        if self.cache.lock_usage().lacks_saved_entries {
            let (uptime_s, usage, spending, _) = read_node_state(&self.env.store).await?;
            // A concurrent call may have merged the file meanwhile.
            if self.cache.lock_usage().lacks_saved_entries {
                self.budgets.merge_spending(&spending, uptime_s);
            }
            self.cache.lock_usage().merge_saved_table(usage);
        }
        Ok(())
    }

    pub async fn run_maintenance(self: Arc<Self>) {
        let shared = self.clone();
        self.env.platform.spawn(async move {
            retry_until_success("read the statistics", || shared.merge_unread_state()).await;
            shared.save_on_request().await;
        });
        (self.env.platform).spawn(self.budgets.clone().save_spending_changes());
        self.env.platform.spawn(self.clone().enforce_budget());
        self.env
            .platform
            .spawn(self.clone().supervise_verification());
        if self.env.policy.replicates {
            (self.env.platform).spawn(scrub_blocks(self.env.clone(), self.evictor.clone()));
        }
        let (templates, disk) = (self.templates.clone(), self.env.platform.disk.clone());
        (self.env.platform).spawn(async move { templates.library().run_storage(&*disk).await });
        self.pinner.queue_published_jobs(false);
        let start_delay_s = self.env.lock_rng().random_range(START_DELAY_RANGE_S);
        tokio::time::sleep(Duration::from_secs(start_delay_s)).await;
        loop {
            self.certifier.certify_own_templates();
            self.rendezvous.hand_over_templates(None);
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            self.pinner.queue_published_jobs(true);
            self.advertiser.withdraw_expired_advertisements();
            self.templates.remove_expired_texts();
            self.save_node_state().await;
        }
    }

    async fn save_on_request(&self) {
        let usage_request = self.cache.lock_usage().save_request.clone();
        loop {
            tokio::select! {
                biased;
                () = usage_request.notified() => {}
                () = self.budgets.wait_for_save_request() => {}
            }
            self.save_node_state().await;
            tokio::time::sleep(MIN_SAVE_INTERVAL).await;
        }
    }

    /// Evicts blocks after the operator has lowered the budget, or other files have filled the disk.
    async fn enforce_budget(self: Arc<Self>) {
        loop {
            self.env.store.wait_for_exceeded_budget().await;
            self.env.store.retry_deletions().await;
            let keys = self.evictor.plan_admission(&[]).evicted_keys;
            let holdings = self.rendezvous.list_holdings(keys.iter());
            for key in &keys {
                self.env.store.remove(key).await;
            }
            self.rendezvous.report_changed_holdings(holdings);
        }
    }

    /// Verifying a large cache takes many minutes, so the most valuable blocks go first.
    async fn supervise_verification(self: Arc<Self>) {
        let keys: Vec<_> = self
            .evictor
            .rank_blocks(&[])
            .iter()
            .rev()
            .map(|block| block.id.key)
            .collect();
        self.env.store.prioritize_verification(&keys);
        self.env.store.wait_until_verified().await;
        self.templates.library().wait_until_loaded().await;
        // Verification may have found published blocks damaged.
        self.pinner.queue_published_jobs(true);
    }

    pub async fn save_blocklist_changes(self: Arc<Self>) {
        let (blocklist, disk) = (self.trust.blocklist(), &*self.env.platform.disk);
        loop {
            retry_until_success("update the blocklist", || blocklist.update_files(disk)).await;
            self.trust.wait_for_blocklist_change().await;
        }
    }
}
