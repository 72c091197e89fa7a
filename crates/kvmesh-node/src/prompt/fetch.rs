//! Runs the lookups and transfers of one prompt, as its plan decides.

use std::collections::BTreeMap;
use std::sync::Arc;

use derive_new::new;
use kvmesh_core::Token;
use kvmesh_core::block::get_slice_range;
use kvmesh_core::fetch::{CostModel, Failure, Lookup, Plan, Transfer};
use kvmesh_core::identity::NodeId;
use kvmesh_core::key::BlockId;
use kvmesh_core::layout::{Layout, count_common_tokens};
use kvmesh_core::placement::is_designated_holder;
use kvmesh_core::template::TemplateVersion;
use kvmesh_core::trace::{Event, PromptActivity};
use kvmesh_net::neighbors::LinkState;
use kvmesh_platform::ReadPriority;
use kvmesh_platform::lookup_scope::run_in_lookup;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::cache::BlockCache;
use crate::demand::advertisements::Advertisements;
use crate::demand::rendezvous::client::RendezvousClient;
use crate::demand::rendezvous::messages::Reply;
use crate::environment::{Environment, Peers};
use crate::policy::FetchMode;
use crate::prompt::locator::HolderLocator;
use crate::prompt::monitor::PromptMonitor;
use crate::prompt::prefill::Prefiller;
use crate::transfer::download::{Download, DownloadError};
use crate::transfer::messages::STALL_TIMEOUT;
use crate::transfer::meters::RateMeter;
use crate::transfer::reorder_buffer::ReorderBuffer;
use crate::trust::Trust;
use crate::trust::accepted_header::AcceptedHeader;

/// Hops that are further apart transmit at the same time, so a longer path is hardly slower.
const CONTENDING_HOP_COUNT: f64 = 5.0;

/// Held by the one prompt that may fetch before the engine takes it up, and then until its first
/// round ends, so that a later prompt takes no airtime from it. Has the shared tokens of the last
/// holder that the engine took up.
pub type PrefetchLock = tokio::sync::Mutex<Vec<Token>>;

/// What the fetches of all prompts share.
#[derive(new)]
pub struct Fetcher {
    env: Arc<Environment>,
    trust: Arc<Trust>,
    cache: Arc<BlockCache>,
    prefiller: Arc<Prefiller>,
    advertisements: Arc<Advertisements>,
    rendezvous: Arc<RendezvousClient>,
    locator: Option<Arc<dyn HolderLocator>>,
    #[new(default)]
    prefetch_lock: PrefetchLock,
}

pub struct Fetch {
    pub fetcher: Arc<Fetcher>,
    pub layout: Layout,
    pub lookup: Lookup,
    /// Set if the prompt has a template and the policy uses rendezvous boxes.
    pub version: Option<TemplateVersion>,
    pub buffer: Arc<ReorderBuffer>,
    pub submitted_at: Instant,
    pub monitor: Arc<PromptMonitor>,
}

struct FetchSession<'a> {
    fetch: &'a Fetch,
    peers: &'a Peers,
    plan: Plan,
    /// The highest bytes per second from each holder. Its transfers to one prompt meet the same
    /// contention, so they count as one sample.
    peak_rates: BTreeMap<NodeId, f64>,
    /// According to the last reply of a rendezvous box.
    is_signature_pending: bool,
}

impl Drop for FetchSession<'_> {
    fn drop(&mut self) {
        for (holder, bytes_per_s) in &self.peak_rates {
            self.peers.neighbors.report_transfer(holder, *bytes_per_s);
        }
    }
}

impl Fetch {
    /// Fills the buffer until it is closed or nothing more is worth fetching.
    pub async fn run(self) {
        if let Some(peers) = &self.fetcher.env.peers {
            tokio::select! {
                biased;
                () = self.buffer.wait_until_closed() => {}
                () = run_in_lookup(self.lookup.id, self.run_rounds(peers)) => {}
            }
        }
        self.buffer.close();
        (self.monitor).set_fetch_activity(PromptActivity::SharedPrefill);
    }

    async fn run_rounds(&self, peers: &Peers) {
        let buffer = &self.buffer;
        let mut prefetch_guard = self.wait_for_prefetch_lock().await;
        let is_overlapped = self.fetcher.env.policy.fetch_mode != FetchMode::Sequential;
        let mut session = FetchSession {
            fetch: self,
            peers,
            plan: Plan::new(
                self.measure_costs(),
                self.layout.list_shared_blocks(),
                is_overlapped,
            ),
            peak_rates: BTreeMap::new(),
            is_signature_pending: false,
        };
        session.plan.lookup = self.lookup.clone();
        session.read_summaries();
        session.apply_locator().await;
        if !session.plan.is_overlapped {
            return session.run_transfers().await;
        }
        let first_round = async {
            session.run_round().await;
            if !buffer.is_started() {
                buffer.wait_until_started().await;
                session.read_summaries();
                session.run_round().await;
            }
        };
        let record_start = async {
            buffer.wait_until_started().await;
            if let Some(tokens) = prefetch_guard.as_deref_mut() {
                *tokens = self.get_shared_tokens().to_vec();
            }
        };
        let ((), (), has_damage) =
            futures::join!(first_round, record_start, self.detect_damaged_blocks());
        drop(prefetch_guard);
        if has_damage {
            session.read_summaries();
            session.run_round().await;
        }

        // Another box may be computing the same blocks, and a holder that was slow or busy may recover.
        while let Some(delay) = session.update_plan().compute_round_delay() {
            sleep(delay.max(STALL_TIMEOUT)).await;
            session.read_summaries();
            session.run_round().await;
        }
    }

    /// Reads the cached blocks behind the first gap, and returns whether any was unusable. The engine
    /// would find that out only on arrival, too late for a fetch to overlap with computing.
    async fn detect_damaged_blocks(&self) -> bool {
        self.buffer.wait_until_started().await;
        let mut has_damage = false;
        for id in self.layout.list_shared_blocks().iter().rev() {
            let position = id.token_range().start;
            if position > self.buffer.get_position()
                && let Some(id) = self.fetcher.cache.find_cached_block(&self.layout, position)
            {
                let block = self
                    .fetcher
                    .cache
                    .read_cached_block(&id, ReadPriority::Upload);
                has_damage |= block.await.is_none();
            }
        }
        has_damage
    }

    fn measure_costs(&self) -> CostModel {
        let fetcher = &self.fetcher;
        let (prefill_rate, neighbors) = (
            fetcher.env.get_prefill_tokens_per_s(),
            fetcher.env.list_neighbor_rates(),
        );
        let median_token_count = fetcher
            .advertisements
            .get_index()
            .compute_median_token_count();
        let boundaries = self.layout.boundaries();
        let own_token_count = boundaries.count_shared_tokens() - boundaries.count_base_tokens();
        CostModel {
            bytes_per_token: fetcher.env.model_info.state_bytes_per_token as f64,
            prefill_rate,
            // A pause of the process during one import must not end all fetching.
            import_s_per_token: fetcher
                .prefiller
                .get_import_s_per_token()
                .min(0.5 / prefill_rate),
            typical_rate: neighbors
                .get(neighbors.len() / 2)
                .map_or(prefill_rate, |(_, rate)| *rate),
            typical_token_count: median_token_count.unwrap_or(own_token_count as f64),
        }
    }

    /// Returns `None` if the engine takes up the prompt first.
    async fn wait_for_prefetch_lock(&self) -> Option<MutexGuard<'_, Vec<Token>>> {
        let may_fetch_early = self.fetcher.env.policy.fetch_mode == FetchMode::Overlapped;
        let prefetch_guard = tokio::select! {
            biased;
            prefetch_guard = self.fetcher.prefetch_lock.lock(), if may_fetch_early => prefetch_guard,
            () = self.buffer.wait_until_started() => return None,
        };
        // The running prompt leaves these tokens in the engine, though perhaps not yet in the cache.
        (self.buffer).predict_position(count_common_tokens(
            &prefetch_guard,
            self.get_shared_tokens(),
        ));
        Some(prefetch_guard)
    }

    /// The nearest neighbor that copies the template before the others do. Its summary shows that
    /// copy only once the group is saved, up to half an hour later.
    fn find_designated_holder(&self, neighbor_rates: &[(NodeId, f64)]) -> Option<NodeId> {
        let (advertisements, policy) = (&self.fetcher.advertisements, self.fetcher.env.policy);
        let version = self.version.filter(|version| {
            policy.replicates
                && !advertisements.is_flash_scarce()
                && advertisements.get_advertisement(version).is_some()
        })?;
        (neighbor_rates.iter().map(|(id, _)| *id)).find(|id| is_designated_holder(&version.id, id))
    }

    fn get_shared_tokens(&self) -> &[Token] {
        &self.layout.tokens()[..self.layout.boundaries().count_shared_tokens()]
    }
}

impl FetchSession<'_> {
    fn read_summaries(&mut self) {
        let fetcher = &self.fetch.fetcher;
        let neighbor_rates = fetcher.env.list_neighbor_rates();
        self.plan
            .start_round(self.fetch.measure_costs(), &neighbor_rates, |id| {
                fetcher.env.find_holders(id.key.to_key_hash())
            });
        if let Some(holder) = self.fetch.find_designated_holder(&neighbor_rates) {
            let pinned_blocks = fetcher.cache.get_pinned_blocks();
            // Every box computes a pinned block at the same time.
            let position = (self.fetch.layout.list_shared_blocks().iter())
                .take_while(|id| pinned_blocks.contains(&id.key.to_key_hash()))
                .last()
                .map_or(0, |id| id.token_range().end);
            self.plan.add_presumed_holder(holder, position);
        }
    }

    fn update_progress(&mut self) {
        let Fetch {
            buffer,
            submitted_at,
            ..
        } = self.fetch;
        self.plan.update_progress(
            submitted_at.elapsed().as_secs_f64(),
            buffer.count_buffered_tokens(),
            |token_range| buffer.is_needed(token_range),
        );
    }

    /// An earlier prompt may have cached a block, and a read may have found one damaged.
    fn update_plan(&mut self) -> &mut Plan {
        let Fetch {
            fetcher, layout, ..
        } = self.fetch;
        self.plan.update_cache(|id| {
            let cached_id = fetcher
                .cache
                .find_cached_block(layout, id.token_range().start);
            cached_id.map_or(0, |id| id.token_range().end)
        });
        (self.plan).retain_holders(|holder| !fetcher.trust.is_blocked(holder));
        self.update_progress();
        &mut self.plan
    }

    fn start_transfer(&mut self) -> Option<Transfer> {
        // A transfer would stall, and delay the summaries. The next round tries again.
        let is_congested = self.plan.is_overlapped && self.peers.mesh.transport().is_congested();
        let is_disabled = self.fetch.fetcher.env.policy.fetch_mode == FetchMode::Disabled;
        if is_disabled || is_congested || self.fetch.buffer.is_full() {
            return None;
        }
        let model_info = &self.fetch.fetcher.env.model_info;
        let bytes_per_token = model_info.state_bytes_per_token - model_info.padding_bytes_per_token;
        self.plan.free_token_count = self.fetch.buffer.count_free_bytes() / bytes_per_token.max(1);
        self.update_plan().start_transfer()
    }

    /// Fetches from neighbors, and then from the distant holders that a rendezvous box names.
    async fn run_round(&mut self) {
        self.run_transfers().await;
        let monitor = &self.fetch.monitor;
        if let Some(version) = self.fetch.version
            && self.update_plan().is_worth_lookup()
            && !self.fetch.buffer.is_full()
        {
            monitor.set_fetch_activity(PromptActivity::Lookup);
            self.ask_rendezvous(version).await;
            self.run_transfers().await;
        }
        monitor.set_fetch_activity(match self.is_signature_pending {
            true => PromptActivity::Signatures,
            false => PromptActivity::SharedPrefill,
        });
    }

    async fn apply_locator(&mut self) {
        let fetcher = &self.fetch.fetcher;
        let Some(locator) = &fetcher.locator else {
            return;
        };
        let ids = self.update_plan().list_needed_blocks();
        if ids.is_empty() {
            return;
        }
        let candidates = locator
            .locate_holders(
                self.peers,
                &fetcher.env.model_info,
                self.fetch.lookup.id,
                &ids,
            )
            .await;

        self.plan.clear_holders();
        for candidate in candidates {
            let rate = self.estimate_rate(&candidate.peer, None);
            self.plan
                .add_holder(candidate.peer, rate, |id| candidate.blocks.contains(id));
        }
    }

    /// A path that was neither measured nor predicted gets a try, at the lowest useful rate.
    fn estimate_rate(&self, peer: &NodeId, predicted_bytes_per_s: Option<f64>) -> f64 {
        let fetcher = &self.fetch.fetcher;
        let measured_bytes_per_s =
            (self.peers.neighbors.get_path(peer)).map(|path| path.bytes_per_s);
        let min_rate = self.fetch.measure_costs().typical_rate / CONTENDING_HOP_COUNT;
        measured_bytes_per_s.or(predicted_bytes_per_s).map_or_else(
            || 1.2 * fetcher.env.get_prefill_tokens_per_s(),
            |bytes_per_s| fetcher.env.convert_to_tokens(bytes_per_s).max(min_rate),
        )
    }

    async fn ask_rendezvous(&mut self, version: TemplateVersion) {
        let Fetch {
            ref fetcher,
            ref layout,
            lookup: Lookup { id: lookup_id, .. },
            ..
        } = *self.fetch;
        for rendezvous in fetcher.rendezvous.select_rendezvous_boxes(version.anchor) {
            let contact = Some(rendezvous).filter(|id| *id != fetcher.env.local_id());
            let keys = self
                .update_plan()
                .claim_lookup(contact, layout.boundaries().count_base_tokens());
            if keys.is_empty() {
                return;
            }
            let hints =
                fetcher
                    .rendezvous
                    .request_hints(rendezvous, version, lookup_id, keys.clone());
            let Some(Reply {
                hints, is_pending, ..
            }) = hints.await
            else {
                continue;
            };
            self.is_signature_pending = hints.is_empty() && is_pending;
            // A marked text needs two signers. The next box would otherwise start only after this answer.
            if hints.is_empty()
                && is_pending
                && contact.is_none()
                && layout.boundaries().is_marked()
            {
                continue;
            }
            // A signed template has holders, so this rendezvous box may have lost its table.
            let advertisement = fetcher.advertisements.get_advertisement(&version);
            if hints.is_empty()
                && is_pending
                && advertisement.is_some_and(|(_, template)| !template.attestations.is_empty())
            {
                continue;
            }
            // A neighbor's summary is more precise than a hint, once it shows the template.
            let summarized_holders: Vec<_> = (layout.list_template_blocks().iter())
                .flat_map(|id| fetcher.env.find_holders(id.key.to_key_hash()))
                .collect();
            for hint in hints
                .iter()
                .filter(|hint| !summarized_holders.contains(&hint.holder))
            {
                let rate =
                    self.estimate_rate(&hint.holder, hint.predicted_bytes_per_s.map(f64::from));
                self.plan
                    .add_holder(hint.holder, rate, |id| keys.contains(&id.key));
            }
            return;
        }
    }

    async fn run_transfers(&mut self) {
        while let Some(transfer) = self.start_transfer() {
            let mut block_id = transfer.blocks[0].0;
            (self.fetch.monitor).set_fetch_activity(PromptActivity::HolderWait);
            let Err(error) = self.run_transfer(&transfer, &mut block_id).await else {
                continue;
            };
            (self.fetch.monitor).set_fetch_activity(PromptActivity::HolderWait);
            if !self.record_error(&transfer, &block_id, error) {
                continue;
            }
            // Without overlap the engine is waiting, and must start within 2 s (promise 2).
            if !self.plan.is_overlapped {
                return;
            }
            sleep(self.plan.compute_backoff()).await;
        }
    }

    /// Returns whether the transfer failed, which a refusal does not count as.
    fn record_error(
        &mut self,
        transfer: &Transfer,
        block_id: &BlockId,
        error: DownloadError,
    ) -> bool {
        let (fetcher, holder, plan) = (&self.fetch.fetcher, transfer.holder, &mut self.plan);
        tracing::debug!("fetch from {holder:?} failed: {error}");
        let failure = match error {
            DownloadError::Missing => {
                plan.record_missing_block(holder, block_id);
                return false;
            }
            DownloadError::Busy { other_holder } => {
                plan.record_refusal(transfer, other_holder);
                return false;
            }
            DownloadError::Slow => Failure::Slow,
            DownloadError::Unusable(LinkState::Silent) => Failure::Silent,
            DownloadError::Unusable(_) => Failure::Degraded,
            DownloadError::Unreachable(_) => Failure::Unreachable,
            DownloadError::Transport(_) => Failure::Stalled,
            _ => Failure::Invalid,
        };
        let failure_count = plan.record_failure(transfer, failure);
        // Such a holder did respond, so the transfer does not count as abandoned.
        if matches!(failure, Failure::Slow | Failure::Degraded) {
            return plan.is_overlapped;
        }
        if failure != Failure::Invalid && (failure_count > 1 || !plan.is_overlapped) {
            self.peers.neighbors.report_timeout(&holder);
        }
        fetcher.env.lock_status().failed_fetch_count += 1;
        // A queued prompt loses nothing: it cannot be computed yet, and gets another round.
        if self.fetch.buffer.is_started() {
            fetcher.env.record_event(Event::FetchAbandoned {
                lookup_id: self.fetch.lookup.id,
                holder,
            });
            self.fetch.buffer.set_abandoned_flag();
        }
        true
    }

    /// Returns early if the plan has changed. Sets `block_id` to the block in transfer.
    async fn run_transfer(
        &mut self,
        transfer: &Transfer,
        block_id: &mut BlockId,
    ) -> Result<(), DownloadError> {
        let Transfer {
            holder,
            ref blocks,
            has_alternative,
            needs_link_check,
            ..
        } = *transfer;
        let Fetch {
            ref fetcher,
            lookup: Lookup { id: lookup_id, .. },
            ..
        } = *self.fetch;
        let max_upload_count = if has_alternative { 0 } else { u8::MAX };
        if needs_link_check {
            match self.peers.neighbors.check_link(holder).await {
                LinkState::Usable => {}
                state => return Err(DownloadError::Unusable(state)),
            }
        }
        let mut download = Download::start(
            &fetcher.env,
            self.peers,
            holder,
            lookup_id,
            max_upload_count,
            blocks,
        )
        .await?;
        let mut meter = RateMeter::new();
        for (id, slice_indexes) in blocks {
            *block_id = *id;
            let header = download.read_header(id).await?;
            (self.fetch.monitor).set_fetch_activity(PromptActivity::Transfer);
            let certificate = download.certificate.clone();
            let provenance =
                fetcher
                    .trust
                    .accept_header(&self.fetch.layout, &header, certificate.as_deref());
            let accepted = Arc::new(AcceptedHeader {
                header: header.clone(),
                provenance: provenance.ok_or(DownloadError::Untrusted)?,
                certificate,
            });
            if let Some(version) = self.fetch.version {
                (fetcher.trust).record_fetched_header(version, &self.fetch.layout, &accepted);
            }
            let mut slices = Vec::new();
            for slice_index in slice_indexes.clone().rev() {
                if get_slice_range(id, slice_index).end <= self.fetch.buffer.get_position()
                    || self.fetch.buffer.is_full()
                {
                    return Ok(());
                }
                let read = download.read_slice(&header, slice_index);
                // A dead holder must stall first, because that is reported as a timeout.
                let slice_timeout = self.plan.compute_slice_timeout().max(2 * STALL_TIMEOUT);
                let slice = timeout(slice_timeout, read)
                    .await
                    .or(Err(DownloadError::Slow))??;
                meter.record_total(download.received_bytes);
                if let Some(bytes_per_s) = meter.compute_steady_rate() {
                    let peak_rate = self.peak_rates.entry(holder).or_default();
                    *peak_rate = peak_rate.max(bytes_per_s);
                }
                slices.push(slice);
                // A sequential fetch uses whole blocks only.
                if self.plan.is_overlapped || slice_index == slice_indexes.start {
                    for slice in slices.drain(..) {
                        self.fetch.buffer.insert_slice(slice, &accepted);
                    }
                }
                if let Some(bytes_per_s) = meter.compute_recent_rate() {
                    let rate = fetcher.env.convert_to_tokens(bytes_per_s);
                    if self.plan.is_too_slow(holder, rate) {
                        return Err(DownloadError::Slow);
                    }
                    self.update_progress();
                    if !self.plan.record_rate(holder, id, rate) {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }
}
