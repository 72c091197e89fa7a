//! Selects the records of the next batch, and starts its broadcast when the budget allows.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvmesh_control::protocol::{BatchId, MAX_ANNOUNCEMENT_COUNT};
use kvmesh_records::{MAX_RECORD_BYTES, Record, Urgency};
use rand::RngExt;
use tokio::time::{Instant, timeout};

use super::Broadcaster;
use super::batch::{Batch, CHUNK_BYTES, CompressedBatch, WINDOW_SIZE};
use super::budget::BUDGET_WINDOW;
use super::dictionary::concatenate_records;
use super::relay::REPETITION_DELAY;
use super::withheld::Entry;
use crate::mesh::state::State;

/// Of a batch without its records.
const BATCH_OVERHEAD_BYTES: usize = 128;
/// Advertisements that fill this many chunks gain little by waiting for more.
const BURST_CHUNK_COUNT: usize = 4;
/// Bounds the time to fill a batch.
const MAX_BATCH_RECORD_COUNT: usize = 64;
/// A leaf may have missed an unacknowledged batch, which has few records.
const ANNOUNCED_RECORD_COUNT: usize = 8;
const LAZY_BATCH_DELAY: Duration = Duration::from_secs(3600);
/// During an import, the advertisements of unused templates wait this long, and so share packets.
const IMPORT_BATCH_DELAY: Duration = BUDGET_WINDOW;
/// The pacing delay changes with the budget.
const POLL_INTERVAL: Duration = Duration::from_secs(10);

impl State {
    fn count_chunks(&self, records: &[Arc<Record>]) -> usize {
        (BATCH_OVERHEAD_BYTES + self.measure_compressed_bytes(records)).div_ceil(CHUNK_BYTES)
    }

    /// Returns how many of the leading `records` fit in `chunk_count` chunks. The first always does.
    fn count_fitting_records(&self, records: &[Arc<Record>], chunk_count: usize) -> usize {
        let mut size_bytes = records.first().map_or(0, |record| record.encoded.len());
        let counts: Vec<_> = (2..=records.len().min(MAX_BATCH_RECORD_COUNT))
            .take_while(|count| {
                size_bytes += records[count - 1].encoded.len();
                size_bytes <= MAX_RECORD_BYTES
            })
            .collect();
        records.len().min(1)
            + counts.partition_point(|count| self.count_chunks(&records[..*count]) <= chunk_count)
    }

    fn iter_withheld_records(&self) -> impl Iterator<Item = (&Entry, &Arc<Record>)> {
        (self.broadcast.withheld_records.entries.iter())
            .filter_map(|(id, entry)| Some((entry, self.records.get_by_id(id)?)))
    }

    /// The records that were submitted to this box.
    fn iter_queued_records(&self) -> impl Iterator<Item = (&Entry, &Arc<Record>)> {
        (self.iter_withheld_records()).filter(|(entry, _)| entry.submitter.is_some())
    }

    /// Returns the time until the next paced batch, or `None` if no record waits for one.
    fn compute_batch_delay(&self) -> Option<Duration> {
        let (mut record_delay, mut size_bytes) = (None::<Duration>, 0);
        for (entry, record) in self.iter_queued_records() {
            let delay = if entry.urgency == Urgency::Lazy {
                LAZY_BATCH_DELAY.saturating_sub(entry.start_time.elapsed())
            } else if entry.priority == 0 && self.broadcast.is_importing() {
                IMPORT_BATCH_DELAY.saturating_sub(entry.start_time.elapsed())
            } else {
                size_bytes += record.encoded.len();
                Duration::ZERO
            };
            record_delay = Some(record_delay.unwrap_or(delay).min(delay));
        }
        let may_burst = size_bytes >= BURST_CHUNK_COUNT * CHUNK_BYTES;
        Some(record_delay?.max(self.broadcast.budget.compute_pacing_delay(may_burst)))
    }

    /// Urgent records go first, and lazy ones last. Within a class, the submitters take turns.
    fn select_paced_records(&self) -> Vec<Arc<Record>> {
        let mut queue: Vec<_> = self
            .iter_queued_records()
            .map(|(entry, record)| (0, entry, record))
            .collect();
        queue.sort_by_key(|(_, entry, _)| {
            (entry.urgency, Reverse(entry.priority), entry.start_time)
        });
        let mut record_counts = BTreeMap::new();
        for (round_number, entry, _) in &mut queue {
            let record_count = record_counts.entry(entry.submitter).or_insert(0);
            *record_count += 1;
            *round_number = *record_count;
        }
        queue.sort_by_key(|&(round_number, entry, _)| (entry.urgency, round_number));
        let max_chunk_count = (self.broadcast.budget.count_free_chunks()).min(WINDOW_SIZE);
        let allows_lazy_records = self.broadcast.budget.allows_lazy_records();
        let due_count = (queue.iter())
            .take_while(|(_, entry, _)| {
                entry.urgency != Urgency::Lazy
                    || allows_lazy_records
                    || entry.start_time.elapsed() >= LAZY_BATCH_DELAY
            })
            .count()
            .max(1)
            .min(queue.len());
        let mut records: Vec<_> = queue
            .into_iter()
            .map(|(.., record)| record.clone())
            .collect();
        let due_count = self.count_fitting_records(&records[..due_count], max_chunk_count);
        let chunk_count = self.count_chunks(&records[..due_count]);
        // Later advertisements only fill the last chunk.
        records.truncate(self.count_fitting_records(&records, chunk_count));
        records
    }

    fn select_direct_records(&self) -> Vec<Arc<Record>> {
        let mut records: Vec<_> = (self.iter_withheld_records())
            .filter_map(|(entry, record)| entry.is_direct.then_some(record).cloned())
            .collect();
        records.truncate(self.count_fitting_records(&records, BURST_CHUNK_COUNT));
        records
    }
}

impl Broadcaster {
    pub(in crate::mesh) async fn run_batcher(self) {
        let wakeup = self.replica.lock_state().broadcast.batcher_wakeup.clone();
        loop {
            let direct_records = self.replica.lock_state().select_direct_records();
            if !direct_records.is_empty() {
                self.start_batch(&direct_records, false).await;
                continue;
            }
            let (batch_delay, needs_repair_batch, tree_delay) = {
                let mut state = self.replica.lock_state();
                state.prune_withheld_records();
                (
                    state.compute_batch_delay(),
                    state.broadcast.needs_repair_batch,
                    state.broadcast.compute_tree_delay(),
                )
            };
            let Some(delay) = needs_repair_batch.then_some(Duration::ZERO).or(batch_delay) else {
                wakeup.notified().await;
                continue;
            };
            let delay = delay.max(tree_delay);
            if !delay.is_zero() {
                let _ = timeout(delay.min(POLL_INTERVAL), wakeup.notified()).await;
            } else if needs_repair_batch {
                self.start_batch(&[], false).await;
            } else {
                let records = self.replica.lock_state().select_paced_records();
                self.start_batch(&records, true).await;
            }
        }
    }

    async fn start_batch(&self, records: &[Arc<Record>], is_paced: bool) {
        if self.replica.lock_state().broadcast.needs_tree() {
            self.build_tree();
        }
        let (id, batch) = {
            let state = &mut *self.replica.lock_state();
            let id: BatchId = state.rng.random();
            let broadcast = &mut state.broadcast;
            broadcast.reassembler.mark_completed(id);
            broadcast.own_batch_time = Some(Instant::now());
            let is_repair = std::mem::take(&mut broadcast.needs_repair_batch);
            // The repetition of an isolated batch would cost more than its acknowledgement.
            let is_isolated = (broadcast.recent_records.front())
                .is_none_or(|(_, time)| time.elapsed() > REPETITION_DELAY);
            let announcements = (broadcast.recent_records.iter())
                .take(if is_repair {
                    MAX_ANNOUNCEMENT_COUNT
                } else {
                    ANNOUNCED_RECORD_COUNT
                })
                .filter_map(|(id, _)| Some(state.records.get_by_id(id)?.as_ref().into()));
            let batch = Batch {
                source: state.local_id,
                is_paced,
                is_reliable: is_repair
                    || is_isolated
                    || (records.iter()).any(|record| record.header.urgency == Urgency::Immediate),
                records: concatenate_records(records),
                announcements: announcements.collect(),
            };
            (id, batch)
        };
        let (dictionary_id, dictionary) = self.replica.lock_state().create_dictionary();
        let [plain, with_dictionary] = [(None, &[][..]), (Some(dictionary_id), &dictionary)].map(
            |(dictionary_id, dictionary)| CompressedBatch {
                dictionary_id,
                bytes: batch.compress(dictionary),
            },
        );
        let compressed =
            std::cmp::min_by_key(plain, with_dictionary, CompressedBatch::count_chunks);
        (self.accept_batch(self.replica.local_id, id, batch, compressed)).await;
    }
}
