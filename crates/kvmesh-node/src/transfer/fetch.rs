//! Runs the lookups and transfers of one prompt, as its plan decides.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kvmesh_core::block::{VerifiedHeader, get_slice_range};
use kvmesh_core::identity::NodeId;
use kvmesh_core::layout::Layout;
use kvmesh_core::template::TemplateId;
use kvmesh_core::trace::{Event, LookupId};
use kvmesh_core::tune;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Inbox;
use super::download::{Download, DownloadError};
use super::plan::{Decision, MIN_SAVING_S, Plan, Transfer};
use crate::shared::{Peers, Shared};
use crate::trust::Verdict;
use crate::{FetchMode, Node};

/// A transfer's rate is measured over this time.
const RATE_WINDOW: Duration = Duration::from_millis(1500);
/// While the engine computes blocks that no holder supplies, the lookup is repeated this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(4);

pub struct Fetch<'a> {
    pub shared: &'a Arc<Shared>,
    pub layout: &'a Layout,
    pub lookup_id: LookupId,
    /// Set if the prompt is marked and the policy uses rendezvous boxes.
    pub template_id: Option<TemplateId>,
}

struct Session<'a> {
    fetch: &'a Fetch<'a>,
    peers: &'a Peers,
    inbox: &'a Inbox,
    plan: Mutex<Plan<'a>>,
    holder_needed: Notify,
    is_overlapped: bool,
}

impl Fetch<'_> {
    /// Fills `inbox` until nothing more is worth fetching.
    pub async fn run(self, inbox: &Inbox) {
        let shared = self.shared;
        let Some(peers) = &shared.peers else { return };
        let session = Session {
            fetch: &self,
            peers,
            inbox,
            plan: Mutex::new(Plan::new(shared, self.layout, inbox)),
            holder_needed: Notify::new(),
            is_overlapped: shared.policy.fetch_mode != FetchMode::Sequential,
        };
        session.apply_locator().await;
        let b = session.plan.lock().describe();
        if !b.is_empty() {
            let count = self
                .template_id
                .and_then(|id| shared.demand.advertisements.lock().get(&id))
                .map_or(0.0, |a| a.1.use_count);
            let stored = shared.store.list_blocks();
            let hashes = stored.iter().map(|b| b.id.key.to_key_hash()).collect();
            let held = shared
                .demand
                .advertisements
                .lock()
                .list_with_blocks(&hashes);
            let h: Vec<_> = held
                .iter()
                .map(|t| {
                    (
                        t.use_count as u32,
                        t.iter_blocks().map(|b| b.1).sum::<usize>(),
                        t.iter_blocks()
                            .filter(|b| hashes.contains(&b.0))
                            .map(|b| b.2)
                            .sum::<usize>(),
                    )
                })
                .collect();
            eprintln!(
                "DBG S {} ({:.1},{count},{b:?},{},0,{h:?})",
                self.lookup_id,
                shared.get_uptime_s(),
                shared.store.get_used_bytes() / 4096
            );
        }
        session.run_transfers().await;
        let count_remaining_s = || session.plan.lock().count_remaining_s();
        // Another box may be computing the same blocks, and a holder that was slow or busy may recover.
        while session.is_overlapped && count_remaining_s() >= MIN_SAVING_S {
            if let Some(template_id) = self.template_id {
                session.ask_rendezvous(template_id).await;
                session.run_transfers().await;
            }
            if count_remaining_s() < tune!("rr", 2.0) * RETRY_INTERVAL.as_secs_f64() {
                return;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
            session.plan.lock().read_summaries();
            session.run_transfers().await;
        }
    }
}

impl Session<'_> {
    async fn apply_locator(&self) {
        let shared = self.fetch.shared;
        let ids = self.plan.lock().list_block_ids();
        let Some(locator) = shared.locator.as_ref().filter(|_| !ids.is_empty()) else {
            return;
        };
        let candidates = locator
            .locate_holders(&Node::from_shared(shared), self.fetch.lookup_id, &ids)
            .await;
        let mut plan = self.plan.lock();
        plan.clear_holders();
        for candidate in candidates {
            let rate = self.estimate_rate(&candidate.peer, None);
            plan.add_holder(candidate.peer, rate, |id| candidate.blocks.contains(id));
        }
    }

    /// A path that was neither measured nor predicted gets a try, at the lowest useful rate.
    fn estimate_rate(&self, peer: &NodeId, predicted_bytes_per_s: Option<f64>) -> f64 {
        let shared = self.fetch.shared;
        let measured_bytes_per_s =
            (self.peers.neighbors.get_path(peer)).map(|path| path.bytes_per_s);
        measured_bytes_per_s
            .or(predicted_bytes_per_s.map(|rate| rate * tune!("pp", 1.0)))
            .map_or_else(
                || 1.2 * shared.get_prefill_tokens_per_s(),
                |bytes_per_s| shared.convert_to_tokens(bytes_per_s),
            )
    }

    async fn ask_rendezvous(&self, template_id: TemplateId) {
        let Fetch {
            shared,
            layout,
            lookup_id,
            ..
        } = *self.fetch;
        for rendezvous in shared.select_rendezvous_boxes(&template_id) {
            let keys = (self.plan.lock()).claim_lookup(rendezvous, layout.boundaries().published);
            if keys.is_empty() {
                return;
            }
            let hints = shared.request_hints(rendezvous, template_id, lookup_id, keys.clone());
            let Some(hints) = hints.await else { continue };
            for hint in hints {
                // A neighbor's summary is more precise than a hint, unless it is not current yet.
                let is_summarized = || {
                    layout.list_marked_blocks().iter().any(|id| {
                        shared
                            .find_holders(id.key.to_key_hash())
                            .contains(&hint.holder)
                    })
                };
                if tune!("hs", 1) > 0.0 && is_summarized() {
                    continue;
                }
                let rate =
                    self.estimate_rate(&hint.holder, hint.predicted_bytes_per_s.map(f64::from));
                (self.plan.lock()).add_holder(hint.holder, rate, |id| keys.contains(&id.key));
            }
            return;
        }
    }

    async fn run_transfers(&self) {
        let mut running = FuturesUnordered::new();
        loop {
            let transfer = self.plan.lock().start_transfer();
            if let Some(transfer) = transfer {
                eprintln!(
                    "DBG T {} ({:.1},{:.0},{},{})",
                    self.fetch.lookup_id,
                    transfer.dbg.0,
                    transfer.dbg.1,
                    u8::from(self.peers.neighbors.is_reachable(&transfer.holder)),
                    u8::from(transfer.dbg.2)
                );
                running.push(async move { (self.run_transfer(&transfer).await, transfer) });
            }
            let (result, transfer) = tokio::select! {
                biased;
                finished = running.next() => match finished {
                    Some(finished) => finished,
                    None => return,
                },
                () = self.holder_needed.notified() => continue,
            };
            // Without overlap the engine is waiting, and must start within 2 s (promise 2).
            if !self.record_result(&transfer, result) && !self.is_overlapped {
                return;
            }
        }
    }

    /// Returns `false` if the transfer was abandoned.
    fn record_result(&self, transfer: &Transfer, result: Result<(), DownloadError>) -> bool {
        let (shared, holder) = (self.fetch.shared, transfer.holder);
        let mut plan = self.plan.lock();
        let block_id = plan.end_transfer(holder);
        let Err(error) = result else { return true };
        eprintln!(
            "DBG E {} {:?}",
            self.fetch.lookup_id,
            &error.to_string()[..12]
        );
        tracing::debug!("fetch from {holder:?} failed: {error}");
        match error {
            DownloadError::Missing => plan.record_missing_block(holder, &block_id),
            DownloadError::Busy { other_holder } => plan.record_refusal(transfer, other_holder),
            error => {
                let is_transient = matches!(error, DownloadError::Transport(_));
                let failure_count = plan.record_failure(holder, is_transient);
                if is_transient && (failure_count > 1 || !self.is_overlapped) {
                    self.peers.neighbors.report_timeout(&holder);
                }
                shared.status.lock().failed_fetch_count += 1;
                shared.record_event(Event::FetchAbandoned {
                    lookup_id: self.fetch.lookup_id,
                    holder,
                });
                self.inbox.set_abandoned_flag();
                return false;
            }
        }
        true
    }

    /// Returns whether state under `header` may be used only until an audit.
    fn judge_header(&self, header: &VerifiedHeader, holder: NodeId) -> Result<bool, DownloadError> {
        let Fetch { shared, layout, .. } = *self.fetch;
        let verdict = (shared.trust.lock()).judge_header(header, layout.boundaries().is_marked());
        match verdict {
            Verdict::Trusted => Ok(false),
            // An audit can blame only the box that signed, so a holder must vouch for itself.
            Verdict::NeedsAudit if !shared.policy.audits || header.producer == holder => {
                Ok(shared.policy.audits)
            }
            Verdict::NeedsAudit | Verdict::Rejected => Err(DownloadError::Untrusted),
        }
    }

    /// Returns early if the plan has changed.
    async fn run_transfer(&self, transfer: &Transfer) -> Result<(), DownloadError> {
        let Transfer {
            holder,
            ref blocks,
            has_alternative,
            ..
        } = *transfer;
        let Fetch {
            shared, lookup_id, ..
        } = *self.fetch;
        let max_upload_count = if has_alternative { 0 } else { u8::MAX };
        let mut download = Download::start(
            shared,
            self.peers,
            holder,
            lookup_id,
            max_upload_count,
            blocks,
        )
        .await?;
        let mut meter = RateMeter::new();
        for (id, slice_indexes) in blocks {
            if !self.plan.lock().claim_block(holder, id, slice_indexes) {
                return Ok(());
            }
            let header = download.read_header(id).await?;
            let needs_audit = self.judge_header(&header, holder)?;
            let mut slices = Vec::new();
            for slice_index in slice_indexes.clone().rev() {
                if get_slice_range(id, slice_index).end <= self.inbox.get_front() {
                    return Ok(());
                }
                let slice = download.read_slice(&header, slice_index).await?;
                let rate = meter.record_tokens(slice.token_range().len());
                slices.push(slice);
                // A sequential fetch uses whole blocks only.
                if self.is_overlapped || slice_index == slice_indexes.start {
                    for slice in slices.drain(..) {
                        self.inbox.insert_slice(slice, &header, needs_audit);
                    }
                }
                match rate.map(|rate| self.plan.lock().record_rate(holder, rate)) {
                    Some(Decision::Replan) => return Ok(()),
                    Some(Decision::AddHolder) => self.holder_needed.notify_one(),
                    Some(Decision::Continue) | None => {}
                }
            }
        }
        Ok(())
    }
}

/// Arrival times with the total of the tokens received until then, oldest first.
struct RateMeter(VecDeque<(Instant, usize)>);

impl RateMeter {
    fn new() -> Self {
        Self(VecDeque::from([(Instant::now(), 0)]))
    }

    /// Returns the tokens per second over the last [`RATE_WINDOW`] or more, once that has passed.
    fn record_tokens(&mut self, token_count: usize) -> Option<f64> {
        let total = self.0.back()?.1 + token_count;
        self.0.push_back((Instant::now(), total));
        while self.0[1].0.elapsed() >= RATE_WINDOW {
            self.0.pop_front();
        }
        let (elapsed, earlier_total) = (self.0[0].0.elapsed(), self.0[0].1);
        (elapsed >= RATE_WINDOW).then(|| (total - earlier_total) as f64 / elapsed.as_secs_f64())
    }
}
