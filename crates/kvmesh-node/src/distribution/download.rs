//! Extends a file's verified prefix, from flash or from a peer. One loop resumes and repairs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use kvmesh_core::codec::decode;
use kvmesh_core::identity::NodeId;
use kvmesh_core::trace::Event;
use kvmesh_net::transport::Priority;
use kvmesh_platform::timing::add_jitter;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::chunk::{MAX_ENCODED_CHUNK_BYTES, VerifiedChunk, count_chunks, verify_chunk};
use super::messages::{MAX_MESSAGE_BYTES, Request, Response, STALL_TIMEOUT, TRANSFER_TIMEOUT};
use super::sources::Sources;
use super::{AddError, Distributor, FileState, Transfer, storage};

/// Between two verifications of a complete file.
const SCRUB_INTERVAL: Duration = Duration::from_secs(86_400);
const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// After a chunk from the operator's command, the box expects the next one from it for this long.
const ADDITION_TIMEOUT: Duration = Duration::from_secs(10);
/// All boxes begin to search at once, usually before any has the file. Each failure doubles both.
const FIRST_SEARCH_WIDTH: usize = 4;
const FIRST_SEARCH_DELAY: Duration = Duration::from_secs(30);
const MAX_SEARCH_DOUBLINGS: u32 = 6;
/// A source that is lost has often only restarted, as the first holder does for its own switch. The
/// delays then begin at a chunk's interval, if that is shorter, but not below this.
const MIN_SEARCH_DELAY: Duration = Duration::from_secs(1);
/// A box selects its sources again 2, 4, 8 and so on chunks after a search, and then at this interval.
const MAX_COMPARISON_INTERVAL_CHUNKS: u64 = 16;

/// A source that pushed each chunk at once would make a whole neighborhood transmit at one time.
/// Asking again after this share of a chunk's interval spreads the transfers over the interval.
const RETRY_INTERVAL_SHARE: f64 = 0.1;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const RETRY_GROWTH_FACTOR: f64 = 1.25;
const MIN_SOURCE_TIMEOUT: Duration = Duration::from_secs(15);

pub fn start_transfer(distributor: Arc<Distributor>, transfer: Arc<Transfer>) {
    let platform = distributor.env.platform.clone();
    let sources = distributor.env.mesh.clone().map(|mesh| Sources {
        distributor: distributor.clone(),
        transfer: transfer.clone(),
        mesh,
    });
    if let Some(sources) = sources.clone() {
        let removal = transfer.removal.clone();
        platform.spawn(async move {
            _ = run_until(removal.cancelled(), sources.run_announcements()).await
        });
    }
    let downloader = Downloader {
        distributor,
        transfer,
        sources,
        source_ids: Vec::new(),
        last_source: None,
        received_count: 0,
        failed_peers: BTreeSet::new(),
        failed_search_count: 0,
        rng: platform.fork_rng(),
    };
    platform.spawn(downloader.run_transfer());
}

/// Returns `None` if `interruption` resolves first.
async fn run_until<F: Future>(interruption: impl Future, future: F) -> Option<F::Output> {
    tokio::select! {
        biased;
        _ = interruption => None,
        output = future => Some(output),
    }
}

/// Resolves once the file is no longer required, or its prefix has another length than `chunk_count`.
async fn wait_for_change(transfer: &Transfer, chunk_count: u64) {
    let mut counts = transfer.chunk_count.subscribe();
    let change = async { _ = counts.wait_for(|count| *count != chunk_count).await };
    run_until(transfer.removal.cancelled(), change).await;
}

struct Downloader {
    distributor: Arc<Distributor>,
    transfer: Arc<Transfer>,
    /// `None` on a box that is not enrolled.
    sources: Option<Sources>,
    /// In the order of their next use.
    source_ids: Vec<NodeId>,
    /// Of the last chunk. It may be nobody's neighbor, so a search would rarely find it again.
    last_source: Option<NodeId>,
    /// The chunks received since the last search.
    received_count: u64,
    /// Those that did not send the next chunk. They get another attempt after a backoff or a success.
    failed_peers: BTreeSet<NodeId>,
    failed_search_count: u32,
    rng: StdRng,
}

impl Downloader {
    async fn run_transfer(mut self) {
        let (distributor, transfer) = (self.distributor.clone(), self.transfer.clone());
        while !transfer.removal.is_cancelled() {
            let index = transfer.get_chunk_count();
            let change = wait_for_change(&transfer, index);
            if index == count_chunks(&transfer.id) {
                if self.finish_file().await {
                    run_until(change, self.scrub_file()).await;
                }
            } else if (storage::read_chunk(&*distributor.disk, &transfer.id, index).await).is_some()
            {
                transfer.record_chunk(index);
            } else if let Some(Some(chunk)) = run_until(change, self.obtain_chunk(index)).await {
                // After a failed fsync, the chunk would read as intact, so this must not read it first.
                while let Err(error) = distributor.store_chunk(&transfer, &chunk).await {
                    self.report_failure(error.into()).await;
                }
            }
        }
    }

    /// Returns whether the file is complete.
    async fn finish_file(&self) -> bool {
        let (distributor, transfer) = (&self.distributor, &self.transfer);
        let guard = distributor.write_lock.lock().await;
        if transfer.removal.is_cancelled() {
            return false;
        }
        let result = storage::finish_file(&*distributor.disk, &transfer.id).await;
        drop(guard);
        match result {
            Ok(true) if transfer.get_chunk_count() == count_chunks(&transfer.id) => {
                if distributor.set_state(transfer, FileState::Complete) {
                    distributor.env.record_event(Event::FileCompleted {
                        hash: transfer.id.hash,
                    });
                }
                return true;
            }
            Ok(true) => {}
            Ok(false) => distributor.truncate_prefix(transfer, 0),
            Err(error) => self.report_failure(error.into()).await,
        }
        false
    }

    async fn scrub_file(&mut self) {
        sleep(add_jitter(SCRUB_INTERVAL, &mut self.rng)).await;
        for index in 0..count_chunks(&self.transfer.id) {
            if (self
                .distributor
                .read_held_chunk(&self.transfer, index)
                .await)
                .is_none()
            {
                return;
            }
        }
    }

    /// Sets the state, and waits before the next attempt.
    async fn report_failure(&self, error: AddError) {
        let state = match &error {
            AddError::NoSpace { missing_bytes } => FileState::NoSpace {
                missing_bytes: *missing_bytes,
            },
            error => FileState::DiskError(error.to_string()),
        };
        if std::mem::discriminant(&*self.transfer.state.lock()) != std::mem::discriminant(&state) {
            tracing::warn!("cannot store {}: {error}", self.transfer.id.get_path());
        }
        self.distributor.set_state(&self.transfer, state);
        sleep(DISK_RETRY_INTERVAL).await;
    }

    /// Makes one attempt, which a change of the airtime share ends.
    async fn obtain_chunk(&mut self, index: u64) -> Option<VerifiedChunk> {
        let addition_time = self.transfer.addition_time.lock().take();
        if let Some(time) = addition_time {
            sleep_until(time + ADDITION_TIMEOUT).await;
        }
        let mut shares = self.transfer.airtime_share.subscribe();
        let airtime_share = *shares.borrow();
        let attempt = async {
            let Some(sources) = self.sources.clone().filter(|_| airtime_share > 0.0) else {
                self.distributor
                    .set_state(&self.transfer, FileState::Paused);
                return std::future::pending().await;
            };
            if let Err(error) = self.distributor.check_space(&self.transfer).await {
                self.report_failure(error).await;
                return None;
            }
            self.download_chunk(&sources, index, airtime_share).await
        };
        run_until(shares.changed(), attempt).await?
    }

    async fn download_chunk(
        &mut self,
        sources: &Sources,
        index: u64,
        airtime_share: f64,
    ) -> Option<VerifiedChunk> {
        if self.source_ids.is_empty() {
            self.source_ids = vec![self.search_source(sources, index).await?];
        }
        let (source, chunk) = self.fetch_chunk(sources, index, airtime_share).await?;
        (self.distributor.env).record_event(Event::ChunkReceived { source });
        self.last_source = Some(source);
        self.failed_peers.clear();
        self.failed_search_count = 0;
        self.received_count += 1;
        let count = self.received_count;
        if (count > 1 && count.is_power_of_two())
            || count.is_multiple_of(MAX_COMPARISON_INTERVAL_CHUNKS)
        {
            // This box has yet to store the chunk, so a holder of it is not downstream of this box.
            self.source_ids = sources.select_sources(source, index).await;
        }
        Some(chunk)
    }

    /// Asks the sources in turn, once the budget allows. Returns `None` when none is left.
    async fn fetch_chunk(
        &mut self,
        sources: &Sources,
        index: u64,
        airtime_share: f64,
    ) -> Option<(NodeId, VerifiedChunk)> {
        let budget = &sources.distributor.budget;
        let _guard = budget.request_lock.lock().await;
        sleep(budget.get_debt(airtime_share)).await;
        budget.yield_to_first_summaries().await;
        let interval = (budget.estimate_chunk_interval(airtime_share)).unwrap_or_default();
        // A source that keeps this box's pace gets the chunk within one interval.
        let deadline = Instant::now() + interval + MIN_SOURCE_TIMEOUT;
        let mut retry_delay = (interval.mul_f64(RETRY_INTERVAL_SHARE)).max(MIN_RETRY_DELAY);
        loop {
            budget.yield_to_prompts().await;
            for source in self.source_ids.clone() {
                match request_chunk(sources, source, index).await {
                    Some(Poll::Ready(chunk)) => {
                        self.source_ids.sort_by_key(|id| *id == source);
                        return Some((source, chunk));
                    }
                    Some(Poll::Pending) if Instant::now() < deadline => {}
                    _ => {
                        self.source_ids.retain(|id| *id != source);
                        self.failed_peers.insert(source);
                    }
                }
            }
            self.source_ids.first()?;
            sleep(add_jitter(retry_delay, &mut self.rng)).await;
            retry_delay = retry_delay.mul_f64(RETRY_GROWTH_FACTOR);
        }
    }

    /// Returns `None` after a backoff, which an offer ends.
    async fn search_source(&mut self, sources: &Sources, index: u64) -> Option<NodeId> {
        let factor = 1 << self.failed_search_count.min(MAX_SEARCH_DOUBLINGS);
        // The source of a running transfer may have been the only link to the holders.
        let min_width = if self.received_count > 0 {
            self.distributor.env.list_neighbor_rates().len()
        } else {
            0
        };
        let mut candidates = sources
            .list_candidates(min_width.max(FIRST_SEARCH_WIDTH * factor))
            .await;
        candidates.extend(self.last_source.filter(|id| !candidates.contains(id)));
        candidates.retain(|peer| !self.failed_peers.contains(peer));
        if let Some(holder) = sources.filter_holders(candidates, index).next().await {
            self.received_count = 0;
            return Some(holder);
        }
        self.distributor
            .set_state(&self.transfer, FileState::NoSource);
        let airtime_share = *self.transfer.airtime_share.borrow();
        let interval = (self.last_source).and(
            self.distributor
                .budget
                .estimate_chunk_interval(airtime_share),
        );
        let max_delay = interval.map_or(Duration::MAX, |interval| {
            (interval.max(MIN_SEARCH_DELAY))
                .saturating_mul(2u32.saturating_pow(self.failed_search_count))
        });
        let delay = (FIRST_SEARCH_DELAY * factor as u32).min(max_delay);
        let delay = add_jitter(delay, &mut self.rng);
        if timeout(delay, self.transfer.offer_wakeup.notified())
            .await
            .is_err()
        {
            self.failed_search_count += 1;
        }
        self.failed_peers.clear();
        None
    }
}

/// Returns `None` if `source` has failed, is behind this box, or has sent an invalid chunk.
async fn request_chunk(
    sources: &Sources,
    source: NodeId,
    index: u64,
) -> Option<Poll<VerifiedChunk>> {
    let (budget, id) = (&sources.distributor.budget, &sources.transfer.id);
    let transport = sources.mesh.transport();
    let permit = (transport.acquire_permit(Some(&source), Priority::Background)).await;
    transport.charge_permit(permit, MAX_ENCODED_CHUNK_BYTES);
    let request = Request::Chunk {
        hash: id.hash,
        index,
    };
    let mut stream = sources.send_request(source, request).await?;
    let read = stream.read_frame(MAX_MESSAGE_BYTES, STALL_TIMEOUT);
    if let Response::Later = decode(&timeout(TRANSFER_TIMEOUT, read).await.ok()?.ok()??).ok()? {
        return Some(Poll::Pending);
    }
    let start_time = Instant::now();
    let read = stream.read_frame(MAX_ENCODED_CHUNK_BYTES, STALL_TIMEOUT);
    let encoded = timeout(TRANSFER_TIMEOUT, read).await.ok()?.ok()??;
    let is_wired = sources.mesh.gateway().is_foreign_peer(&source);
    budget.charge_transfer(&source, is_wired, start_time, encoded.len());
    let chunk = verify_chunk(id, index, encoded);
    if chunk.is_none() {
        tracing::warn!(
            ?source,
            "received an invalid chunk {index} of {}",
            id.get_path()
        );
    }
    chunk.map(Poll::Ready)
}
